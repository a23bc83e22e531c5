// A block records settled for a hold that opens, as for a transfer that pays. The client returns the outcome released in
// its place once the hold has ended without a payment.
import { HoldStateError, PendingError, PrunedError } from "./errors.js";
import { encodeContent, type Operation } from "./operation.js";
import type { LookupKey, PaymentState } from "./payment_state.js";
import type { Receipt } from "./receipt.js";
import { MAX_CREATION_LEAD_MS } from "./verifier.js";

const MAX_CONCURRENT_READS = 16;

export interface PaymentReader {
  findReceipt(key: LookupKey): Promise<Receipt | undefined>;
  findPaymentState(key: LookupKey): Promise<PaymentState | undefined>;
}

/** The verified height and the time at which a submission began. */
export interface SubmissionStart {
  height: bigint;
  timeMs: bigint;
}

/** Reports whether receipt can concern a hold that had ended at start. One that has opened since needs no read. */
function mayBeReleased({ operation, result, commit: { header } }: Receipt, start: SubmissionStart): boolean {
  if (result.outcome !== "settled") return false;
  if (operation.kind !== "hold") return operation.kind === "cancel";
  const isNew =
    !result.original &&
    header.height > start.height &&
    header.timeMs >= start.timeMs - MAX_CREATION_LEAD_MS &&
    header.timeMs <= BigInt(Date.now()) + MAX_CREATION_LEAD_MS &&
    operation.expiresAtMs > start.timeMs;
  return !isNew;
}

/** Returns receipt, which reports the opening of its signer's hold, with the hold's present outcome. */
export async function applyHoldState(reader: PaymentReader, receipt: Receipt, hold: Operation): Promise<Receipt> {
  const buildError = (cause?: unknown) => new PendingError([hold.id], new HoldStateError(receipt, cause));
  const key = { signer: receipt.signer, id: hold.id, createdAtMs: hold.createdAtMs };
  const state = await reader.findPaymentState(key).catch((error: unknown) => {
    throw buildError(error instanceof PendingError ? error.cause : error);
  });
  if (!state || !encodeContent(state.operation).equals(encodeContent(hold)))
    throw buildError("no validator shows this use of the ID");
  if (state.status === "hold_ended") throw buildError();
  const isReleased = state.status === "hold_rejected" || state.status === "hold_expired";
  return isReleased ? { ...receipt, result: { ...receipt.result, outcome: "released" } } : receipt;
}

async function resolveRelease(reader: PaymentReader, receipt: Receipt): Promise<Receipt> {
  const { signer, operation } = receipt;
  if (operation.kind === "hold") return applyHoldState(reader, receipt, operation);
  const opening = await reader.findReceipt({ signer, id: operation.id }).catch((error: unknown) => {
    if (!(error instanceof PendingError && error.cause instanceof PrunedError)) throw error;
  });
  return opening?.operation.kind === "hold" ? applyHoldState(reader, receipt, opening.operation) : receipt;
}

/** Returns each of a submission's receipts with the present outcome of its hold, or the reason why that is unknown. */
export async function resolveReleases(
  reader: PaymentReader,
  receipts: readonly Receipt[],
  start: SubmissionStart,
): Promise<PromiseSettledResult<Receipt>[]> {
  const results = receipts.map((value): PromiseSettledResult<Receipt> => ({ status: "fulfilled", value }));
  const indexes = [...receipts.keys()].filter((index) => mayBeReleased(receipts[index]!, start));
  const resolveIndexes = async () => {
    for (let index; (index = indexes.pop()) !== undefined;)
      [results[index]!] = await Promise.allSettled([resolveRelease(reader, receipts[index]!)]);
  };
  await Promise.all(Array.from({ length: Math.min(indexes.length, MAX_CONCURRENT_READS) }, resolveIndexes));
  return results;
}
