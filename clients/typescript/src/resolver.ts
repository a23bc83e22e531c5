// Some receipts are true of an operation's bytes and misleading about its payment. No first submission that has an
// effect gets one.
import { fetchReceiptAt } from "./block_reader.js";
import type { Encryptor } from "./encryptor.js";
import { LinkedIdentifierError, PrunedError, UnreadableOriginalError } from "./errors.js";
import { isCheckedByCaller } from "./id_alias.js";
import { GENERATED_ID_PATTERN, isLinkingCancel, LINK_KEY_PATTERN } from "./identity.js";
import type { Network } from "./network.js";
import { encodeContent, getAccountOwner, type Hold, type Operation, type OperationFields } from "./operation.js";
import { fetchReceipt } from "./payment_lookups.js";
import type { LookupKey, PaymentState } from "./payment_state.js";
import { HoldEndedError, PendingError, RefusedCopyError } from "./pending_error.js";
import { IDENTITY_PROTOCOL_VERSION, LINK_REFUSAL_PROTOCOL_VERSION } from "./protocol.js";
import { findOperation, type Receipt } from "./receipt.js";
import { Semaphore } from "./semaphore.js";
import { MAX_CREATION_LEAD_MS } from "./verifier.js";

/** Bound the reads that follow submissions. With the outstanding batches they are under a signer's concurrent_requests. */
const MAX_CONCURRENT_LOOKUPS = 128;
/** A signer's limit of subscriptions. */
const MAX_CONCURRENT_BLOCK_READS = 16;

type StateReader = (key: LookupKey, deadlineMs: number) => Promise<PaymentState | undefined>;

/** Returns the cause of a submission's PendingError, or a LinkedIdentifierError if protocol 6 has refused it for that. */
export function explainRefusal(cause: unknown): unknown {
  const result = cause instanceof RefusedCopyError ? cause.receipt.result : undefined;
  return result?.reason === "precondition_failed" && result.refusedBatch ? new LinkedIdentifierError() : cause;
}

/** Throws if receipt, which answers a lookup of id, says cancelled only since an import has linked id to a payment. */
export function requireUnlinked({ operation, result }: Receipt, id: string): void {
  const isCancelled = result.outcome === "cancelled" || result.originalOutcome === "cancelled";
  if (isCancelled && isLinkingCancel(operation) && !LINK_KEY_PATTERN.test(id))
    throw new PendingError([id], new LinkedIdentifierError());
}

export class ReceiptResolver {
  readonly #lookups = new Semaphore(MAX_CONCURRENT_LOOKUPS);
  readonly #blockReads = new Semaphore(MAX_CONCURRENT_BLOCK_READS);

  constructor(
    private readonly network: Network,
    private readonly encryptor: Encryptor,
    private readonly findPaymentState: StateReader,
  ) {}

  /** Returns the receipt that the caller of submitted gets, or throws the cause of a PendingError. */
  async resolveReceipt(submitted: Operation, receipt: Receipt, deadlineMs: number): Promise<Receipt> {
    const { operation, result } = receipt;
    const { amount, memo, encryptedDetails, legs }: OperationFields = operation;
    if (isCheckedByCaller(submitted)) return receipt;
    if (result.outcome === "conflict" && (amount || memo || encryptedDetails || legs)) {
      return this.#lookups.runTask(() => this.#resolveConflict(receipt, deadlineMs));
    }
    // Protocol 6 names no outcome for a link to which it has bound a cancel.
    if (result.outcome === "duplicate" && !result.originalOutcome) throw new LinkedIdentifierError();
    if (this.#mayRepeatLinkingCancel(receipt)) {
      return this.#lookups.runTask(() => this.#resolveCancelledIdentifier(receipt, deadlineMs));
    }
    if (operation.kind === "cancel" && result.outcome === "settled" && !result.originalKind) {
      return this.#lookups.runTask(() => this.#resolveCancel(receipt, deadlineMs));
    }
    const isLate = result.reason === "expired" || result.reason === "hold_not_open";
    if (isLate && (operation.kind === "accept" || operation.kind === "reject")) {
      if (this.#provesUnpaidHold(receipt, operation.original)) return receipt;
      return this.#lookups.runTask(() => this.#resolveLateAnswer(receipt, operation.original, deadlineMs));
    }
    return receipt;
  }

  #mayRepeatLinkingCancel({ operation, result }: Receipt): boolean {
    return (
      result.originalKind === "cancel" &&
      result.originalOutcome === "cancelled" &&
      (!GENERATED_ID_PATTERN.test(operation.id) || operation.keys !== undefined) &&
      (this.network.getProtocolVersion(result.original!.height) < LINK_REFUSAL_PROTOCOL_VERSION ||
        isLinkingCancel(operation))
    );
  }

  /** Returns the receipt of the operation that the repeat, conflict or duplicate in receipt names. */
  async fetchOriginal({ signer, operation, result }: Receipt, deadlineMs: number): Promise<Receipt> {
    const { height, index } = result.original!;
    const id = [operation.id, ...(operation.keys ?? [])][result.matchIndex ?? 0] ?? operation.id;
    // The original may have id as its alias, which no receipt shows. Its position identifies it.
    const key = { signer, id, isAliasOf: () => true };
    const found = await this.network
      .fetchAnswer(deadlineMs, (attempt) =>
        fetchReceipt(this.network, attempt, key).catch((error: unknown) => {
          // A failure would wait for every endpoint, and leave fetchReceiptAt no time.
          if (error instanceof PrunedError) return undefined;
          throw error;
        }),
      )
      .catch(() => undefined);
    if (found?.commit.header.height === height && found.index === index) return found;
    // No lookup finds the original of a bound identifier or of a withdraw, or one that the ledger has forgotten since.
    return this.#blockReads.runTask(() => fetchReceiptAt(this.network, deadlineMs, height, index));
  }

  /**
   * The ledger compares bytes, so to it a retry under other encryption keys, or without the original's idempotency
   * keys, is a conflict. The client compares plaintext, and throws if it cannot read the original.
   */
  async #resolveConflict(conflict: Receipt, deadlineMs: number): Promise<Receipt> {
    const { signer, operation } = conflict;
    const original = await this.fetchOriginal(conflict, deadlineMs);
    const consumer = findOperation(original, signer, operation.id);
    const comparison = consumer ? this.encryptor.compareOperations(signer, consumer, operation) : "different";
    if (comparison === "unknown") throw new UnreadableOriginalError(); // Either receipt could be a wrong answer.
    return comparison === "equal" ? original : conflict;
  }

  /**
   * Returns repeat unless its original is a linking cancel. If that block is pruned, it returns only a repeat whose own
   * ID is cancelled, which must stay final.
   */
  async #resolveCancelledIdentifier(repeat: Receipt, deadlineMs: number): Promise<Receipt> {
    const original = await this.fetchOriginal(repeat, deadlineMs).catch((error: unknown) => {
      if (error instanceof PrunedError && repeat.result.outcome === "cancelled") return undefined;
      throw error;
    });
    if (original && isLinkingCancel(original.operation)) throw new LinkedIdentifierError();
    return repeat;
  }

  /** Takes the settled receipt of a cancel whose original precedes protocol 5, and so may be a hold. */
  async #resolveCancel(cancel: Receipt, deadlineMs: number): Promise<Receipt> {
    const original = await this.fetchOriginal(cancel, deadlineMs);
    const isHold = findOperation(original, cancel.signer, cancel.operation.id)?.kind === "hold";
    return isHold ? { ...cancel, result: { ...cancel.result, outcome: "hold_opened" } } : cancel;
  }

  /**
   * Reports whether the receipt of a rejected answer shows that hold had not paid at its block. The reason is
   * hold_accepted for as long as the ledger remembers an accept. A repeat has an earlier block's reason, and before
   * protocol 5 validators can answer a repeat with that block's receipt.
   */
  #provesUnpaidHold({ result, commit: { header } }: Receipt, hold: Hold): boolean {
    // An epoch that is announced and not yet verified may have shortened the ID retention.
    const knowsRetention = header.nextEpochHash.equals(header.epochHash);
    const cutoffMs = this.network.verifier.computeRetentionCutoffMs(header.timeMs) ?? 0n;
    return (
      result.reason === "hold_not_open" &&
      !result.original &&
      knowsRetention &&
      this.network.getProtocolVersion(header.height) >= IDENTITY_PROTOCOL_VERSION &&
      hold.createdAtMs - MAX_CREATION_LEAD_MS >= cutoffMs
    );
  }

  /** The ledger also says expired or hold_not_open for an answered hold whose record it no longer has, or never had. */
  async #resolveLateAnswer(late: Receipt, hold: Hold, deadlineMs: number): Promise<Receipt> {
    const key = { signer: getAccountOwner(hold.debit), id: hold.id, createdAtMs: hold.createdAtMs };
    const state = await this.findPaymentState(key, deadlineMs).catch(() => {
      throw new HoldEndedError(late, undefined);
    });
    if (state && encodeContent(state.operation).equals(encodeContent(hold))) {
      if (state.isPaid || state.status === "hold_ended") throw new HoldEndedError(late, state);
      return late;
    }
    // The ledger still remembers every operation of that time, so this hold has never opened.
    const cutoffMs = this.network.verifier.computeRetentionCutoffMs(late.commit.header.timeMs) ?? 0n;
    if (late.result.reason === "hold_not_open" && hold.createdAtMs >= cutoffMs) return late;
    throw new HoldEndedError(late, undefined);
  }
}
