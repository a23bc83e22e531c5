// The ledger forgets an ID after the retention period, and then takes it, with a later creation time, for a new
// operation. A generated ID is bound to its one creation time. Any other needs a history of the signer's IDs.
import { randomBytes } from "node:crypto";
import { computeHash, encodeInt64 } from "./codec.js";
import { ForgottenIdError, NoIdHistoryError, PrunedError, requireFormat } from "./errors.js";
import { GENERATED_ID_PATTERN, PAYMENT_KINDS } from "./identity.js";
import type { Network } from "./network.js";
import { getAccountOwner, type Operation, type OperationFields } from "./operation.js";
import type { LookupKey, PaymentState } from "./payment_state.js";
import { IDENTITY_PROTOCOL_VERSION } from "./protocol.js";
import { findOperation, isSuccess, type Receipt } from "./receipt.js";
import { MAX_CREATION_LEAD_MS, type Verifier } from "./verifier.js";

export interface Identity {
  id: string;
  createdAtMs: bigint;
}

/**
 * Returns the creation time with which the signer has last used an ID or a key, or undefined if it never has. A program
 * that stores each operation before it submits it returns the stored time. It is synchronous: load the time before the
 * submission.
 */
export type IdHistory = (id: string) => bigint | undefined;

/** The bound of the time in a generated ID. A present time in microseconds exceeds it. */
const MAX_CREATION_TIME_MS = 1n << 48n;
const GENERATED_UUID_TAG = Buffer.from("wickerline/generated-id\0");
/** The characters of a generated UUID before the 8 hexadecimal digits of its checksum. */
const UUID_RANDOM_LENGTH = 28;

/** Returns a random ID that contains its creation time. The ledger accepts no other time, so it needs no idHistory. */
export function generateIdentity(createdAtMs = BigInt(Date.now())): Identity {
  const id = `wl.${createdAtMs.toString(16).padStart(12, "0")}.${randomBytes(10).toString("hex").slice(1)}`;
  requireFormat(GENERATED_ID_PATTERN.test(id), `createdAtMs ${createdAtMs} must be a bigint from 0 to 2^48 - 1`);
  return { id, createdAtMs };
}

/** Returns the creation time in an ID of generateIdentity, and undefined for a chosen ID. */
export function parseGeneratedId(id: string): bigint | undefined {
  const match = GENERATED_ID_PATTERN.exec(id);
  return match ? BigInt(`0x${match[1]}`) : undefined;
}

/** Reports whether id is a UUID that an earlier release has generated: it ends with a checksum of createdAtMs. */
function isGeneratedUuid({ id, createdAtMs }: Identity): boolean {
  const randomPart = Buffer.from(id.slice(0, UUID_RANDOM_LENGTH).replaceAll("-", ""), "hex");
  const checksum = computeHash(GENERATED_UUID_TAG, randomPart, encodeInt64(createdAtMs));
  return id.slice(UUID_RANDOM_LENGTH) === checksum.toString("hex", 0, 4);
}

/** Throws if operation or a leg has a generated ID with a creation time that the ledger refuses. */
export function checkIdTimes({ kind, id, createdAtMs, legs = [] }: OperationFields): void {
  const idTimeMs = parseGeneratedId(id) ?? createdAtMs;
  requireFormat(
    idTimeMs === createdAtMs || (kind === "cancel" && createdAtMs < idTimeMs),
    `id ${id} was generated for the creation time ${idTimeMs}, not ${createdAtMs}; pass that time to generateIdentity`,
  );
  legs.forEach(checkIdTimes);
}

/** Returns the IDs and keys of signer in submitter's operation that the ledger may have forgotten. */
export function listReusableIds(signer: string, submitter: string, operation: Operation): Identity[] {
  const { legs = [] }: OperationFields = operation;
  const ownLegs = legs.filter(({ debit }) => getAccountOwner(debit) === signer);
  return [...(signer === submitter ? [operation] : []), ...ownLegs].flatMap(({ kind, id, keys = [], createdAtMs }) => {
    const isChosen = PAYMENT_KINDS.includes(kind) && parseGeneratedId(id) === undefined;
    return [...(isChosen ? [id] : []), ...keys].map((identifier) => ({ id: identifier, createdAtMs }));
  });
}

/** Returns those of listReusableIds that need an IdHistory. */
export function listChosenIds(signer: string, submitter: string, operation: Operation): Identity[] {
  return listReusableIds(signer, submitter, operation).filter((identity) => !isGeneratedUuid(identity));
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
    if (!history && verifier.computeRetentionCutoffMs(deadlineMs) !== undefined) throw new NoIdHistoryError(id);
    const usedAtMs: unknown = history?.(id);
    if (usedAtMs === undefined || usedAtMs === null) continue;
    if (usedAtMs instanceof Promise) usedAtMs.catch(() => {}); // The error below replaces its own.
    requireFormat(
      typeof usedAtMs === "bigint" && usedAtMs < MAX_CREATION_TIME_MS,
      `idHistory must return undefined or a bigint in milliseconds, synchronously; for id ${JSON.stringify(id)} it ` +
        `returned the ${typeof usedAtMs} ${String(usedAtMs)}`,
    );
    if (usedAtMs < createdAtMs) throw new ForgottenIdError(id);
  }
}

/** Reports whether history or the ledger has a use of signer's key. A lookup says "pruned" of an unused key too. */
export async function isKeyUsed(
  network: Network,
  deadlineMs: number,
  signer: string,
  key: string,
  history: IdHistory | undefined,
): Promise<boolean> {
  if (typeof history?.(key) === "bigint") return true;
  const request = { signer, ids: [key] };
  const use = await network.fetchAgainstDenial(deadlineMs, async (attempt) => {
    const response = await network.callMethod<{ consumed?: object[] }>(attempt, "FindConsumedIds", request);
    return response.consumed?.[0];
  });
  return use !== undefined;
}

/**
 * Throws if the ledger could forget a later use of one of identities before their group expires at expiresAtMs. No
 * search covers the time after an approval.
 */
export function checkApprovalLead(verifier: Verifier, identities: readonly Identity[], expiresAtMs: bigint): void {
  const coveredThroughMs = verifier.getChainTimeMs() + MAX_CREATION_LEAD_MS;
  const cutoffMs = verifier.computeRetentionCutoffMs(expiresAtMs) ?? 0n;
  for (const { id, createdAtMs } of identities) {
    requireFormat(
      createdAtMs <= coveredThroughMs || cutoffMs <= coveredThroughMs,
      `id ${JSON.stringify(id)} is dated ahead, and its group can execute after the ID retention, so a payment with ` +
        "that ID in between would not stop it; give the leg a generated ID, or approve it later",
    );
  }
}

/** Returns the proven time from which the ledger counts the retention of a hold's ID. */
function getHoldEndMs({ status, operation, answer, timeMs }: PaymentState): bigint | undefined {
  if (status === "hold_open") return timeMs;
  if (status === "hold_expired" && operation.kind === "hold") return operation.expiresAtMs;
  return answer?.commit.header.timeMs;
}

/** Returns the latest creation time for which the ledger remembers the use of receipt for as long as it can execute. */
function getUseTimeMs(receipt: Receipt, state: PaymentState | undefined): bigint {
  return ((state && getHoldEndMs(state)) ?? receipt.commit.header.timeMs) + MAX_CREATION_LEAD_MS;
}

/**
 * Reports whether key can mean a later use of its ID than that of receipt, once the ledger has forgotten that one.
 * state is the one that receipt starts, if it was read.
 */
export function mayBeEarlierUse(verifier: Verifier, key: LookupKey, receipt: Receipt, state?: PaymentState): boolean {
  const { protocolVersion } = verifier.getEpochAt(receipt.commit.header.height).parameters;
  const hasOneUse = parseGeneratedId(key.id) !== undefined && protocolVersion >= IDENTITY_PROTOCOL_VERSION;
  if (hasOneUse || (receipt.result.outcome === "cancelled" && protocolVersion >= 2)) return false;
  if (key.createdAtMs !== undefined) return getUseTimeMs(receipt, state) < key.createdAtMs;
  // Without a creation time the lookup concerns every use so far, and a later one may have paid.
  return isUnpaid(receipt, state);
}

function isUnpaid(receipt: Receipt, state: PaymentState | undefined): boolean {
  return !isSuccess(receipt.result.outcome) || state?.status === "hold_rejected" || state?.status === "hold_expired";
}

/**
 * Throws if receipt reports a failure for the ID of key only as the blinded alias of its own. No receipt proves that its
 * sender has set that alias, so another payment may have consumed the key.
 */
export function checkDerivedAlias({ signer, id }: LookupKey, receipt: Receipt, state?: PaymentState): void {
  const isAlias = id.startsWith("key-") && !findOperation(receipt, signer, id);
  if (isAlias && receipt.result.outcome !== "duplicate" && isUnpaid(receipt, state)) {
    throw new PrunedError(`the receipt of an unpaid ID does not prove that it has consumed the key ${id}`);
  }
}

/** Throws if receipt may belong to a forgotten use of the ID of key. A faulty validator can keep and replay one. */
export function checkEarlierUse(verifier: Verifier, key: LookupKey, receipt: Receipt, state?: PaymentState): void {
  const cutoffMs = verifier.computeRetentionCutoffMs(BigInt(Date.now())) ?? 0n;
  if (mayBeEarlierUse(verifier, key, receipt, state) && getUseTimeMs(receipt, state) < cutoffMs) {
    throw new PrunedError(
      `the receipt of block ${receipt.commit.header.height} may be that of an earlier use of the ID`,
    );
  }
}
