// The one state of a payment, as docs/reference/state-formats.md derives it from receipts and records.
import { encodeInt64 } from "./codec.js";
import type { Header } from "./commit.js";
import type { Details } from "./details.js";
import { PrunedError, requireProof } from "./errors.js";
import { hasFoldedId, isLinkingCancel, isLowerCaseUuid, MATCH_INDEX_ALIAS, needsIdAlias } from "./identity.js";
import {
  computeOperationDigest,
  encodeContent,
  getAccountOwner,
  type Hold,
  type Operation,
  type OperationFields,
  type Transfer,
} from "./operation.js";
import { FOLDED_ID_PROTOCOL_VERSION } from "./protocol.js";
import { isSuccess, findOperation, type Reason, type Receipt } from "./receipt.js";
import { verifyRecordProof } from "./state_proof.js";

/**
 * Every status but hold_open is permanent. After hold_ended nothing proves how the hold ended: it may have paid. For
 * duplicate, the result in the receipt names the earlier operation, which may have paid. If it names none, an import
 * has linked the identifier to a payment that has paid or can pay under another one.
 */
export type PaymentStatus =
  | "settled"
  | "rejected"
  | "cancelled"
  | "duplicate"
  | "hold_open"
  | "hold_accepted"
  | "hold_rejected"
  | "hold_expired"
  | "hold_ended";

/** The proven state of one ID after the block with height and timeMs. */
export interface PaymentState {
  status: PaymentStatus;
  /** Whether the status proves that the amount has moved: settled or hold_accepted. */
  isPaid: boolean;
  /** The cause of the status rejected. */
  reason: Reason;
  /** The operation or leg that consumed the ID, as an accept, reject or return takes it, and its proof. */
  operation: Operation;
  receipt: Receipt;
  /** The payee's accept or reject of a hold. */
  answer?: Receipt;
  /** The details of answer, such as the cause of a reject. Undefined if no key of the client reads them. */
  answerDetails?: Details;
  /** The returns that the validator remembers, in order. */
  returns: Receipt[];
  /** The sum of all returns if isReturnedAmountExact, and otherwise a lower bound. */
  returnedAmount: bigint;
  isReturnedAmountExact: boolean;
  height: bigint;
  timeMs: bigint;
}

export interface LookupKey {
  signer: string;
  id: string;
  createdAtMs?: bigint;
  /** Reports whether id is the alias of operationId, which no receipt shows. */
  isAliasOf?: (operationId: string) => boolean;
}

/** What followed a payment's receipt. The caller has verified header and each of events. */
export interface PaymentProof {
  header: Header;
  events: readonly Receipt[];
  records: Buffer;
  /** The ledger's retention cutoff at the header, or a later time. */
  cutoffMs?: bigint | undefined;
}

type VersionSource = (height: bigint) => number;

/** Returns the part of a record's key that orders it by time. */
export function getTimeSuffix(timeMs: bigint, digest: Buffer): string {
  return Buffer.concat([encodeInt64(timeMs), digest]).toString("latin1");
}

/** Protocol 2 records neither returns nor expiries, so their absence proves nothing before protocol 3. */
export function verifyPaymentRecords(
  header: Pick<Header, "stateHash" | "timeMs">,
  payment: Transfer | Hold,
  proof: Buffer,
) {
  const payer = getAccountOwner(payment.debit);
  const timeMs = payment.kind === "hold" ? payment.expiresAtMs : payment.createdAtMs;
  const suffix = getTimeSuffix(timeMs, computeOperationDigest(payer, payment));
  return verifyRecordProof(header.stateHash, proof, (records) => {
    const readDroppable = (prefix: string) => {
      const value = records.readRecord(prefix + suffix);
      const floor = records.readRecord(`floor/${prefix}`)?.toString("latin1") ?? "";
      return { value, mayBeDropped: !value && floor >= suffix };
    };
    const returned = readDroppable(`returned/${payer}/`);
    const expired = payment.kind === "hold" ? readDroppable(`expired-out/${payer}/`) : undefined;
    const isReserved = payment.kind === "hold" && records.readRecord(`hold/${suffix}`) !== undefined;
    const isOpen = isReserved && header.timeMs < timeMs;
    return {
      returnedAmount: returned.value?.readBigInt64BE() ?? 0n,
      mayLackReturns: returned.mayBeDropped,
      isOpen,
      isExpired: expired?.value !== undefined || (isReserved && !isOpen),
      mayLackExpiry: expired?.mayBeDropped ?? false,
    };
  });
}

function hasAlias({ signer, operation }: Receipt, key: LookupKey): boolean {
  return signer === key.signer && needsIdAlias(operation) && key.isAliasOf?.(operation.id) === true;
}

/** Reports whether the operation of receipt has met an earlier one, and can have bound the ID of key to it. */
function bindsIdentifier(receipt: Receipt, key: LookupKey): boolean {
  const { signer, operation, result } = receipt;
  if (signer !== key.signer || !result.original) return false;
  if (operation.id === key.id) return result.outcome === "duplicate";
  const keyIndex = operation.keys?.indexOf(key.id) ?? -1;
  if (keyIndex >= 0) return keyIndex + 1 !== result.matchIndex;
  return hasAlias(receipt, key) ? result.matchIndex !== MATCH_INDEX_ALIAS : hasFoldedId(operation, key.id);
}

/**
 * Reports whether receipt has the ID of key only as a folded ID that another operation may have consumed: the protocol
 * folds no IDs, or the receipt is a repeat whose match index can be that of the ID. A correct validator can send it.
 */
function isUnprovenSpelling(protocolVersion: number, key: LookupKey, receipt: Receipt): boolean {
  const { signer, id } = key;
  const operation = findOperation(receipt, signer, id);
  if (!operation || !hasFoldedId(operation, id) || operation.keys?.includes(id)) return false;
  if (protocolVersion < FOLDED_ID_PROTOCOL_VERSION) return !hasAlias(receipt, key);
  const { original, matchIndex } = receipt.result;
  const mayHaveMatched = !matchIndex || (matchIndex === MATCH_INDEX_ALIAS && isLowerCaseUuid(id));
  return original !== undefined && mayHaveMatched;
}

/** Returns the state of key directly after a verified receipt, whose block follows protocolVersion. */
export function buildInitialState(protocolVersion: number, key: LookupKey, receipt: Receipt): PaymentState {
  const { signer, id, createdAtMs } = key;
  if (isUnprovenSpelling(protocolVersion, key, receipt)) {
    throw new PrunedError(`the receipt is that of another spelling of ${JSON.stringify(id)}, which proves nothing`);
  }
  const operation = hasAlias(receipt, key) ? receipt.operation : findOperation(receipt, signer, id, protocolVersion);
  // The conflict of a cancel is with another member's group, and its own ID is cancelled unless it has a reason.
  const isCancelled = operation?.kind === "cancel" && receipt.result.outcome === "conflict" && !receipt.result.reason;
  const { outcome, reason, original } = isCancelled
    ? { ...receipt.result, outcome: "cancelled" as const, original: undefined }
    : receipt.result;
  // Under protocol 3 a group consumes its ID only for a payer that has not used it, which its receipt does not show.
  requireProof(
    operation?.kind !== "group" || receipt.signer === signer || !createdAtMs || createdAtMs === operation.createdAtMs,
    `the receipt is that of the group ${JSON.stringify(id)} of ${receipt.signer}, which has another creation time`,
  );
  const isBound = bindsIdentifier(receipt, key);
  requireProof(
    operation && (isBound || !original),
    `validator sent a receipt that did not consume ${JSON.stringify(id)}`,
  );
  const status =
    isBound || isLinkingCancel(operation) ? "duplicate" : outcome === "hold_opened" ? "hold_open" : outcome;
  requireProof(status !== "refused" && status !== "conflict", `validator sent a receipt with the outcome ${status}`);
  const { height, timeMs } = receipt.commit.header;
  const returned = { returns: [], returnedAmount: 0n, isReturnedAmountExact: true };
  return { status, isPaid: status === "settled", reason, operation, receipt, ...returned, height, timeMs };
}

/** Returns the operation of state if its state can change after its receipt. */
export function findChangingPayment({ status, operation, receipt }: PaymentState): Transfer | Hold | undefined {
  const isPayment = operation.kind === "transfer" || operation.kind === "hold";
  return isPayment && status !== "duplicate" && isSuccess(receipt.result.outcome) ? operation : undefined;
}

function checkEvents(payment: Operation, { events, header }: PaymentProof): void {
  const content = encodeContent(payment);
  let previous = { height: 0n, index: 0 };
  for (const { operation, result, index, commit } of events) {
    const { original }: OperationFields = operation;
    const { height } = commit.header;
    const isNext = height > previous.height || (height === previous.height && index > previous.index);
    const isApplied = result.outcome === "settled" && !result.original;
    requireProof(
      isApplied && isNext && height <= header.height && original && encodeContent(original).equals(content),
      `operation ${index} of block ${height} is not the next answer or return of ${JSON.stringify(payment.id)}`,
    );
    previous = { height, index };
  }
}

/** Advances the initial state of a settled transfer, leg or hold to the block of proof. */
export function applyPaymentProof(initial: PaymentState, proof: PaymentProof, getVersion: VersionSource): PaymentState {
  const { height, timeMs } = proof.header;
  requireProof(height >= initial.height, `proof has height ${height}, below the receipt's ${initial.height}`);
  if (getVersion(height) < 2) return { ...initial, height, timeMs };
  const payment = findChangingPayment(initial)!;
  const records = verifyPaymentRecords(proof.header, payment, proof.records);
  checkEvents(payment, proof);
  const returns = proof.events.filter(({ operation }) => operation.kind === "return");
  const answer = proof.events.find(({ operation }) => operation.kind !== "return");
  let status: PaymentStatus = "hold_ended";
  if (payment.kind === "transfer") status = "settled";
  else if (answer) status = answer.operation.kind === "accept" ? "hold_accepted" : "hold_rejected";
  else if (records.isOpen) status = "hold_open";
  else if (records.isExpired) status = "hold_expired";
  // A repeat renews the record of the hold's ID, and not that of its answer.
  const mayLackAnswer = initial.timeMs < (proof.cutoffMs ?? 0n);
  requireProof(
    status !== "hold_ended" || getVersion(initial.height) < 3 || records.mayLackExpiry || mayLackAnswer,
    "the hold was accepted or rejected, but the receipt of that answer is missing",
  );
  const isPaid = status === "settled" || status === "hold_accepted";
  const provenSum = returns.reduce((sum, { operation }) => sum + (operation as OperationFields).amount!, 0n);
  const returnedAmount = provenSum > records.returnedAmount ? provenSum : records.returnedAmount;
  const hasRecordedReturns = getVersion((answer ?? initial.receipt).commit.header.height) >= 3;
  const hasEveryReturn = records.returnedAmount > 0n || (hasRecordedReturns && !records.mayLackReturns);
  // After the return period, a transfer that no record counts can pay the payment back.
  const isInReturnPeriod = (answer?.commit.header.timeMs ?? payment.createdAtMs) >= (proof.cutoffMs ?? 0n);
  const isReturnedAmountExact =
    (hasEveryReturn && isInReturnPeriod) || returnedAmount === payment.amount || (!isPaid && status !== "hold_ended");
  return { ...initial, status, isPaid, answer, returns, returnedAmount, isReturnedAmountExact, height, timeMs };
}
