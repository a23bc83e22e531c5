// The error of an unknown outcome, and those of its causes that carry a receipt.
import { LinkedIdentifierError, NonRetryableError, PrunedError, UnreadableOriginalError } from "./errors.js";
import type { PaymentState } from "./payment_state.js";
import type { Receipt } from "./receipt.js";

/** The cause of a PendingError if a block refused a copy of an operation. Another copy may still execute. */
export class RefusedCopyError extends NonRetryableError {
  override name = "RefusedCopyError";

  constructor(readonly receipt: Receipt) {
    const { commit, operation, result } = receipt;
    super(
      `block ${commit.header.height} refused a copy of operation ${JSON.stringify(operation.id)}: ${result.reason}`,
    );
  }
}

/** The cause of a PendingError if an accept or reject came after the end of a hold that has paid or may have. */
export class HoldEndedError extends Error {
  override name = "HoldEndedError";

  constructor(
    /** Its reason is expired or hold_not_open, and that operation moved nothing. */
    readonly receipt: Receipt,
    /** The hold's state, with the accept as its answer if that is proven. */
    readonly state: PaymentState | undefined,
  ) {
    super(state?.isPaid ? "the hold was accepted earlier, and has paid" : "the hold had ended, and may have paid");
  }
}

function describeNextStep(cause: unknown): string {
  if (cause instanceof HoldEndedError)
    return "this answer moved nothing; look the hold up by its state or in a statement";
  if (cause instanceof UnreadableOriginalError)
    return "add the earlier encryption key and submit it again, or look up that operation's outcome";
  if (cause instanceof LinkedIdentifierError)
    return "no repeat changes that; look the payment up by its reference in the firm's index or in a statement";
  if (cause instanceof PrunedError) return "look the ID up in a statement, or at a validator that keeps older blocks";
  const reason = cause instanceof RefusedCopyError && cause.receipt.result.reason;
  if (reason === "alias_required")
    return "the payer imports payments, so a chosen ID needs the firm's encryption key; add it, or use a generated ID";
  if (reason === "history_not_checked")
    return "an earlier use of its ID or keys may have expired; set idHistory or a later checkedThroughMs";
  return reason === "created_too_long_ago"
    ? "it can never execute now, so pay with a new ID only if your records show that it never did"
    : "look it up, submit it again unchanged, or cancel it";
}

/** No verified answer arrived. The operations with ids, if any, may have executed or may still execute. */
export class PendingError extends Error {
  override name = "PendingError";

  constructor(
    readonly ids: readonly string[],
    cause: unknown,
    /** The final receipts of the other operations of a submitBatch call. */
    readonly receipts: readonly Receipt[] = [],
  ) {
    const outcomeUnknown = `outcome unknown for id ${ids.join(", ")} (${String(cause)}); ${describeNextStep(cause)}`;
    super(ids.length > 0 ? outcomeUnknown : `no validator gave a verified answer (${String(cause)})`, { cause });
  }
}
