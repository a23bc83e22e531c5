// A block records settled for a hold that opens, as for a transfer that pays. The client returns the outcome released in
// its place once the hold has ended without a payment.
import { fetchReceiptAt } from "./block_reader.js";
import { HoldStateError, PendingError } from "./errors.js";
import type { Network } from "./network.js";
import { encodeContent, type Operation } from "./operation.js";
import { fetchReceipt, type LookupKey, type PaymentState } from "./payment_state.js";
import type { Receipt } from "./receipt.js";
import type { SubmissionStart } from "./start_height.js";
import { MAX_CREATION_LEAD_MS } from "./verifier.js";

const MAX_CONCURRENT_READS = 16;

export interface PaymentReader {
  /** Returns the hold whose position the result of a settled cancel names, or undefined for another operation. */
  findOriginalHold(cancel: Receipt): Promise<Operation | undefined>;
  findPaymentState(key: LookupKey): Promise<PaymentState | undefined>;
}

/** A validator answers a retry with the original's receipt, so only the block's position shows that a hold is new. */
function isOpenedAfterStart({ result, commit: { header } }: Receipt, start: SubmissionStart, clockLagMs: number) {
  // No height is confirmed in a stall. The margin exceeds every lag of the clock that getClockLagMs ignores.
  const isMuchLater = header.timeMs > start.timeMs + 2n * MAX_CREATION_LEAD_MS && clockLagMs === 0;
  return !result.original && ((start.height !== undefined && header.height > start.height) || isMuchLater);
}

/** Reports whether receipt can concern a hold that had ended at start. One that has opened since needs no read. */
function mayBeReleased(receipt: Receipt, start: SubmissionStart, clockLagMs: number): boolean {
  if (receipt.result.outcome !== "settled") return false;
  const { kind } = receipt.operation;
  return kind === "cancel" || (kind === "hold" && !isOpenedAfterStart(receipt, start, clockLagMs));
}

function buildStateError(receipt: Receipt, error?: unknown): PendingError {
  const cause = error instanceof PendingError ? error.cause : error;
  return new PendingError([receipt.operation.id], new HoldStateError(receipt, cause));
}

/** Returns receipt, which reports the opening of its signer's hold, with the hold's present outcome. */
export async function applyHoldState(reader: PaymentReader, receipt: Receipt, hold: Operation): Promise<Receipt> {
  const key = { signer: receipt.signer, id: hold.id, createdAtMs: hold.createdAtMs };
  const state = await reader.findPaymentState(key).catch((error: unknown) => {
    throw buildStateError(receipt, error);
  });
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
    .fetchAnswer(deadlineMs, (attempt) => fetchReceipt(network, attempt, key))
    .catch(() => undefined);
  if (original?.commit.header.height !== height || original.index !== index) {
    // No lookup finds another member's group, or an ID that the ledger has forgotten since.
    original = await fetchReceiptAt(network, deadlineMs, height, index);
  }
  return original.operation.kind === "hold" ? original.operation : undefined;
}

async function resolveRelease(reader: PaymentReader, receipt: Receipt): Promise<Receipt> {
  const { operation } = receipt;
  if (operation.kind === "hold") return applyHoldState(reader, receipt, operation);
  const hold = await reader.findOriginalHold(receipt).catch((error: unknown) => {
    throw buildStateError(receipt, error);
  });
  return hold ? applyHoldState(reader, receipt, hold) : receipt;
}

/** Returns each of a submission's receipts with the present outcome of its hold, or the reason why that is unknown. */
export async function resolveReleases(
  reader: PaymentReader,
  receipts: readonly Receipt[],
  start: SubmissionStart,
  clockLagMs: number,
): Promise<PromiseSettledResult<Receipt>[]> {
  const results = receipts.map((value): PromiseSettledResult<Receipt> => ({ status: "fulfilled", value }));
  const indexes = [...receipts.keys()].filter((index) => mayBeReleased(receipts[index]!, start, clockLagMs));
  const resolveIndexes = async () => {
    for (let index; (index = indexes.pop()) !== undefined;)
      [results[index]!] = await Promise.allSettled([resolveRelease(reader, receipts[index]!)]);
  };
  await Promise.all(Array.from({ length: Math.min(indexes.length, MAX_CONCURRENT_READS) }, resolveIndexes));
  return results;
}
