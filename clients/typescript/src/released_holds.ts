// A block records settled for a hold that opens, as for a transfer that pays. The client returns the outcome released in
// its place once the hold has ended without a payment.
import { fetchReceiptAt } from "./block_reader.js";
import { HoldStateError, PendingError, PrunedError } from "./errors.js";
import type { Network } from "./network.js";
import { encodeContent, type Operation } from "./operation.js";
import { fetchReceipt, type LookupKey, type PaymentState } from "./payment_state.js";
import type { Receipt } from "./receipt.js";

export interface PaymentReader {
  /** Returns the hold whose position the result of a settled cancel names, or undefined for another operation. */
  findOriginalHold(cancel: Receipt): Promise<Operation | undefined>;
  /** Returns "current" without a read if receipt is given, and was executed after the start of its submission. */
  findPaymentState(key: LookupKey, receipt?: Receipt): Promise<PaymentState | "current" | undefined>;
}

function buildStateError(receipt: Receipt, error?: unknown): PendingError {
  const cause = error instanceof PendingError ? error.cause : error;
  return new PendingError([receipt.operation.id], new HoldStateError(receipt, cause));
}

/** Returns receipt, which reports the opening of its signer's hold, with the hold's present outcome. */
export async function applyHoldState(
  reader: Pick<PaymentReader, "findPaymentState">,
  receipt: Receipt,
  hold: Operation,
): Promise<Receipt> {
  const key = { signer: receipt.signer, id: hold.id, createdAtMs: hold.createdAtMs };
  const opening = receipt.operation.kind === "hold" ? receipt : undefined;
  const state = await reader.findPaymentState(key, opening).catch((error: unknown) => {
    throw buildStateError(receipt, error);
  });
  if (state === "current") return receipt;
  if (!state || !encodeContent(state.operation).equals(encodeContent(hold)))
    throw buildStateError(receipt, "no validator shows this use of the ID");
  if (state.status === "hold_ended") throw buildStateError(receipt);
  const isReleased = state.status === "hold_rejected" || state.status === "hold_expired";
  return isReleased ? { ...receipt, result: { ...receipt.result, outcome: "released" } } : receipt;
}

/** Implements PaymentReader.findOriginalHold. */
export async function fetchOriginalHold(
  network: Network,
  deadlineMs: number,
  cancel: Receipt,
): Promise<Operation | undefined> {
  const { height, index } = cancel.result.original!;
  if (network.getProtocolVersion(height) < 2) return undefined;
  const key = { signer: cancel.signer, id: cancel.operation.id };
  let original = await network
    .fetchAnswer(deadlineMs, (attempt) =>
      fetchReceipt(network, attempt, key).catch((error: unknown) => {
        // A failure would wait for every endpoint, and leave fetchReceiptAt no time.
        if (error instanceof PrunedError) return undefined;
        throw error;
      }),
    )
    .catch(() => undefined);
  if (original?.commit.header.height !== height || original.index !== index) {
    // No lookup finds another member's group, or an ID that the ledger has forgotten since.
    original = await fetchReceiptAt(network, deadlineMs, height, index);
  }
  return original.operation.kind === "hold" ? original.operation : undefined;
}

/** Returns a receipt of a submission with the present outcome of its hold, if it concerns one. */
export async function resolveRelease(reader: PaymentReader, receipt: Receipt): Promise<Receipt> {
  const { operation, result } = receipt;
  if (result.outcome !== "settled" || (operation.kind !== "hold" && operation.kind !== "cancel")) return receipt;
  if (operation.kind === "hold") return applyHoldState(reader, receipt, operation);
  const hold = await reader.findOriginalHold(receipt).catch((error: unknown) => {
    throw buildStateError(receipt, error);
  });
  return hold ? applyHoldState(reader, receipt, hold) : receipt;
}
