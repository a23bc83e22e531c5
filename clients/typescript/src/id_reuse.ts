// The ledger forgets an ID after the retention period, and then takes it, with a later creation time, for a new
// operation. A generated ID is bound to its one creation time. Any other needs a history of the signer's IDs.
import { randomUUID } from "node:crypto";
import { computeHash, encodeInt64 } from "./codec.js";
import { ForgottenIdError, NoIdHistoryError, PrunedError } from "./errors.js";
import { getAccountOwner, type Operation, type OperationFields } from "./operation.js";
import type { PaymentState } from "./payment_state.js";
import type { Receipt } from "./receipt.js";
import { MAX_CREATION_LEAD_MS, type Verifier } from "./verifier.js";

export interface Identity {
  id: string;
  createdAtMs: bigint;
}

/**
 * Returns the creation time with which the signer has last used id, or undefined if it never has. A program that stores
 * each operation before it submits it returns the stored time.
 */
export type IdHistory = (id: string) => bigint | undefined;

const GENERATED_ID_TAG = Buffer.from("wickerline/generated-id\0");
/** The characters of a generated ID before the 8 hexadecimal digits of its checksum. */
const RANDOM_PART_LENGTH = 28;
/** A hold is answered at most once, and the other kinds set a state. */
const KINDS_HARMFUL_TO_REPEAT = ["transfer", "hold", "return", "group", "issue", "redeem", "cancel"];

/** Replaces the last 8 digits of uuid by a checksum of the others and of createdAtMs. */
function bindId(uuid: string, createdAtMs: bigint): string {
  const randomPart = uuid.slice(0, RANDOM_PART_LENGTH);
  const randomBytes = Buffer.from(randomPart.replaceAll("-", ""), "hex");
  return randomPart + computeHash(GENERATED_ID_TAG, randomBytes, encodeInt64(createdAtMs)).toString("hex", 0, 4);
}

/** Returns a random UUID of version 4 and the creation time to which it is bound. That pair needs no idHistory. */
export function generateIdentity(createdAtMs = BigInt(Date.now())): Identity {
  return { id: bindId(randomUUID(), createdAtMs), createdAtMs };
}

/** Returns the identities of signer in submitter's operation that need an IdHistory. */
export function listChosenIds(signer: string, submitter: string, operation: Operation): Identity[] {
  const { legs = [] }: OperationFields = operation;
  const ownLegs = legs.filter(({ debit }) => getAccountOwner(debit) === signer);
  return [...(signer === submitter ? [operation] : []), ...ownLegs].filter(
    ({ kind, id, createdAtMs }) => KINDS_HARMFUL_TO_REPEAT.includes(kind) && bindId(id, createdAtMs) !== id,
  );
}

/**
 * Throws if a block up to deadlineMs could execute one of identities as a second use of its ID. With a history it
 * refuses every earlier use, so that no later vote on the retention matters.
 */
export function checkIdReuse(
  verifier: Verifier,
  identities: readonly Identity[],
  deadlineMs: bigint,
  history: IdHistory | undefined,
): void {
  for (const { id, createdAtMs } of identities) {
    if (!history && verifier.computeIdHorizonMs(deadlineMs) !== undefined) throw new NoIdHistoryError(id);
    if ((history?.(id) ?? createdAtMs) < createdAtMs) throw new ForgottenIdError(id);
  }
}

/** Returns the proven time from which the ledger counts the retention of a hold's ID. */
export function getHoldEndMs({ status, operation, answer, timeMs }: PaymentState): bigint | undefined {
  if (status === "hold_open") return timeMs;
  if (status === "hold_expired" && operation.kind === "hold") return operation.expiresAtMs;
  return answer?.commit.header.timeMs;
}

/**
 * Throws if receipt may belong to an earlier use of its ID that the ledger has forgotten, after which the operation
 * with createdAtMs has an outcome of its own. A faulty validator can keep and replay such a receipt.
 */
export function checkEarlierUse(
  verifier: Verifier,
  createdAtMs: bigint | undefined,
  receipt: Receipt,
  holdEndMs?: bigint,
): void {
  const { height, timeMs } = receipt.commit.header;
  const horizonMs = verifier.computeIdHorizonMs(BigInt(Date.now()));
  const isPermanent =
    receipt.result.outcome === "cancelled" && verifier.getEpochAt(height).parameters.protocolVersion >= 2;
  if (isPermanent || createdAtMs === undefined || horizonMs === undefined) return;
  const usedAtMs = (holdEndMs ?? timeMs) + MAX_CREATION_LEAD_MS;
  if (usedAtMs < createdAtMs && usedAtMs < horizonMs)
    throw new PrunedError(`the receipt of block ${height} is that of an earlier use of the ID`);
}
