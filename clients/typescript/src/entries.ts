import { fetchBlockReceipts } from "./block.js";
import { decode } from "./codec.js";
import type { Details } from "./details.js";
import { confirmEndedEpochs } from "./ended_epochs.js";
import { countWitnesses } from "./endpoint.js";
import { OtherBranchError, PendingError, requireFormat, requireProof } from "./errors.js";
import type { Attempt } from "./failover.js";
import type { Keyring } from "./keyring.js";
import { decodeBase64, type ListEntriesResponse } from "./messages.js";
import type { Network } from "./network.js";
import { getAccountOwner, getTerms, type Operation, type OperationFields } from "./operation.js";
import { readReceipt, type Receipt } from "./receipt.js";

const SIDES = ["debit", "credit"] as const;
const MAX_WAIT_MS = 15_000;
/** The time that a validator has for a page, besides the requested wait. */
const PAGE_HEDGE_DELAY_MS = 1500;
/** The blocks of a page that no second validator confirms. They are read at once. */
const PROVEN_BLOCK_COUNT = 16n;
/** The one spelling of a cursor that validators accept. */
const CURSOR_PATTERN = /^(0|[1-9]\d{0,18})(?:-(0|[1-9]\d{0,9})(?:\.([1-9]\d{0,9}))?-(debit|credit))?$/;

/** The effect of one settled operation, or of one leg of a group, on one account. An expiry has none. */
export interface Entry {
  /** Names the entry alike at every validator, such as "120-5-credit". */
  cursor: string;
  /** Identifies the entry's block, and with it the branch of the chain. Store it with the cursor. */
  blockHash: Buffer;
  /** The block's time. */
  timeMs: bigint;
  side: (typeof SIDES)[number];
  account: string;
  counterparty?: string;
  currency?: string;
  /** The change of the balance in minor units: negative for a debit, and 0 for a hold or reject. */
  amount: bigint;
  /** The amount of the hold of a hold, accept or reject: negative for the payer. */
  heldAmount: bigint;
  /** The signer of operation, or the payer of a leg. */
  signer: string;
  /** The operation or leg as it is on the chain, which an accept, reject or return takes as its original. */
  operation: Operation;
  /** Decrypted, or the public memo; an accept has those of its hold. Undefined if no key of the client reads them. */
  details?: Details;
  /** The details of the original of a reject or return. */
  originalDetails?: Details;
  /** Proves the entry. For a leg, its operation is the group. */
  receipt: Receipt;
}

export interface EntryQuery {
  /** The next of a page, the cursor of an entry, or a height. Default: the start of the chain. */
  after?: string;
  /** The blockHash of the entry that after names. If a fork has left that block, the call throws. */
  afterBlockHash?: Uint8Array;
  /** Default: the signer. */
  firm?: string;
  /** Only credits, and holds in the firm's favour with their accepts and rejects. */
  incomingOnly?: boolean;
  /** Default 100, at most 1,000. */
  limit?: number;
  /** How long to wait for a first entry, at most 15,000. Default 0. */
  waitMs?: number;
}

type CompleteQuery = Omit<Required<EntryQuery>, "afterBlockHash">;

export interface EntryPage {
  entries: Entry[];
  /** The after of the next call. It advances also if there are no entries. */
  next: string;
  /** Whether committed blocks remain after next. */
  hasMore: boolean;
}

/** Returns a string that orders cursors. A height alone is the end of its block. */
function getSortKey(cursor: string): string {
  const [, height, index, leg = "0", side] = CURSOR_PATTERN.exec(cursor) ?? [];
  requireFormat(
    height && BigInt(height) < 2n ** 63n && Math.max(Number(index ?? 0), Number(leg)) < 2 ** 31,
    `cursor ${JSON.stringify(cursor.slice(0, 64))} must be HEIGHT or HEIGHT-INDEX-SIDE, such as "120-5-credit"`,
  );
  const position = index ? index.padStart(10, "0") + leg.padStart(10, "0") + (side === "debit" ? 1 : 2) : "~";
  return height.padStart(19, "0") + position;
}

function getCursorHeight(cursor: string): bigint {
  return BigInt(getSortKey(cursor).slice(0, 19));
}

function compareCursors(left: string, right: string): number {
  const [leftKey, rightKey] = [getSortKey(left), getSortKey(right)];
  return Number(leftKey > rightKey) - Number(leftKey < rightKey);
}

function buildEntries(
  receipt: Receipt,
  signer: string,
  operation: Operation,
  position: string,
  firm: string,
  keyring: Keyring,
): Entry[] {
  const { kind, original }: OperationFields = operation;
  const { debit, credit, currency, amount = 0n } = getTerms(operation);
  const isBooked = kind !== "hold" && kind !== "reject";
  return SIDES.flatMap((side) => {
    const [account, counterparty, sign] = side === "debit" ? [debit, credit, -1n] : [credit, debit, 1n];
    if (!account || getAccountOwner(account) !== firm) return [];
    const originalDetails = original && keyring.decryptDetails(getAccountOwner(original.debit), original);
    return {
      cursor: `${position}-${side}`,
      blockHash: receipt.commit.header.hash,
      timeMs: receipt.commit.header.timeMs,
      side,
      account,
      counterparty,
      currency,
      amount: isBooked ? sign * amount : 0n,
      heldAmount: !isBooked || kind === "accept" ? sign * amount : 0n,
      signer,
      operation,
      ...(kind === "accept"
        ? { details: originalDetails }
        : { details: keyring.decryptDetails(signer, operation), originalDetails }),
      receipt,
    };
  });
}

/** Returns the entries of firm's accounts that a verified receipt proves. A repeated submission has none. */
export function listReceiptEntries(receipt: Receipt, firm: string, keyring: Keyring): Entry[] {
  const { signer, operation, result, commit, index } = receipt;
  const position = `${commit.header.height}-${index}`;
  if (result.outcome !== "settled" || result.original) return [];
  if (operation.kind !== "group") return buildEntries(receipt, signer, operation, position, firm, keyring);
  return operation.legs.flatMap((leg, legIndex) =>
    buildEntries(receipt, getAccountOwner(leg.debit), leg, `${position}.${legIndex + 1}`, firm, keyring),
  );
}

function isIncoming({ side, currency, operation }: Entry): boolean {
  return side === "credit" && currency !== undefined && operation.kind !== "open_account";
}

/** Returns the distinct entries that query selects up to the cursor next, in order. */
function selectEntries(entries: readonly Entry[], { after, incomingOnly }: CompleteQuery, next: string): Entry[] {
  return [...new Map(entries.map((entry) => [entry.cursor, entry])).values()]
    .filter((entry) => !incomingOnly || isIncoming(entry))
    .filter(({ cursor }) => compareCursors(cursor, after) > 0 && compareCursors(cursor, next) <= 0)
    .sort((left, right) => compareCursors(left.cursor, right.cursor));
}

async function fetchPage(
  network: Network,
  attempt: Attempt,
  keyring: Keyring,
  query: CompleteQuery,
): Promise<EntryPage> {
  const { firm, after, limit, incomingOnly, waitMs } = query;
  const minHeight = network.verifiedHeight;
  const request = { firm, after, limit, incoming_only: incomingOnly, wait_ms: waitMs };
  const response = await network.callMethod<ListEntriesResponse>(attempt, "ListEntries", request);
  const [next, hasMore] = [String(response.next), response.has_more === true];
  const progress = compareCursors(next, after);
  const isAtEnd = progress >= 0 && !hasMore && compareCursors(next, String(minHeight)) >= 0;
  requireProof(
    isAtEnd || (progress > 0 && hasMore),
    `page ends at ${next}, and neither advances nor reaches height ${minHeight}`,
  );
  const { receipts: encodings = [] } = response;
  requireProof(encodings.length <= limit, `page has ${encodings.length} receipts; the limit is ${limit}`);
  const receipts = encodings.map((encoded) => decode(decodeBase64(encoded), readReceipt));
  await network.verifyReceipts(attempt, receipts);
  const entries = receipts.flatMap((receipt) => listReceiptEntries(receipt, firm, keyring));
  return { entries: selectEntries(entries, query, next), next, hasMore };
}

/** Returns the receipts of those entries whose block one of pages lacks. */
function listUnconfirmedReceipts(entries: readonly Entry[], pages: readonly EntryPage[]): Receipt[] {
  const hashSets = pages.map((page) => new Set(page.entries.map(({ blockHash }) => blockHash.toString("hex"))));
  const isUnconfirmed = ({ blockHash }: Entry) => hashSets.some((hashes) => !hashes.has(blockHash.toString("hex")));
  return entries.filter(isUnconfirmed).map(({ receipt }) => receipt);
}

/** Returns a page from whole blocks up to the verified height, from which no validator can omit an entry. */
async function provePage(
  network: Network,
  deadlineMs: number,
  keyring: Keyring,
  query: CompleteQuery,
): Promise<EntryPage> {
  const { firm, after, limit } = query;
  const { verifiedHeight } = network;
  const afterHeight = getCursorHeight(after);
  const firstHeight = after.includes("-") && afterHeight > 0n ? afterHeight : afterHeight + 1n;
  const listEntries = (receipt: Receipt) => listReceiptEntries(receipt, firm, keyring);
  const reads: Promise<Receipt[]>[] = [];
  let next = after;
  for (let height = firstHeight; height <= verifiedHeight && height < firstHeight + PROVEN_BLOCK_COUNT; height++) {
    const fetchOnce = (attempt: Attempt) =>
      fetchBlockReceipts(network, attempt, height, (receipt) => listEntries(receipt).length > 0);
    reads.push(network.fetchAnswer(deadlineMs, fetchOnce));
    next = String(height);
  }
  const entries = selectEntries((await Promise.all(reads)).flat().flatMap(listEntries), query, next);
  if (entries.length > limit) next = entries[limit - 1]!.cursor;
  return { entries: entries.slice(0, limit), next, hasMore: compareCursors(next, String(verifiedHeight)) < 0 };
}

/**
 * Receipts prove entries, but not that none is missing. So a page is the union of two validators' pages, as far as
 * both reach. Without a second page it comes from whole blocks, unless the client knows only one endpoint.
 */
export async function fetchEntries(
  network: Network,
  deadlineMs: number,
  keyring: Keyring,
  query: CompleteQuery,
): Promise<EntryPage> {
  const { after, limit, waitMs } = query;
  getSortKey(after); // Validates it.
  requireFormat(Number.isInteger(limit) && limit >= 1 && limit <= 1000, `limit ${limit} must be from 1 to 1000`);
  requireFormat(
    Number.isInteger(waitMs) && waitMs >= 0 && waitMs <= MAX_WAIT_MS,
    `waitMs ${waitMs} must be from 0 to ${MAX_WAIT_MS}`,
  );
  await network.confirmHeight(deadlineMs);
  const policy = {
    deadlineMs: deadlineMs + waitMs,
    needsWitness: true,
    canProveAnswer: true,
    hedgeDelayMs: waitMs + PAGE_HEDGE_DELAY_MS,
    attemptTimeoutMs: waitMs + network.attemptTimeoutMs,
  };
  const pages = await network.collectAnswers(policy, async (attempt) => ({
    ...(await fetchPage(network, attempt, keyring, query)),
    endpoint: attempt.endpoint,
  }));
  const endpoints = pages.map((page) => page.endpoint);
  if (countWitnesses(endpoints) < 2 && !network.hasSingleEndpoint)
    return provePage(network, policy.deadlineMs, keyring, query);
  const { next, endpoint, ...shortest } = pages.toSorted((left, right) => compareCursors(left.next, right.next))[0]!;
  // A validator that returns short pages would otherwise delay the reader indefinitely.
  if (shortest.hasMore && shortest.entries.length < limit && pages.some((page) => page.next !== next))
    endpoint.recordFailure();
  const entries = selectEntries(
    pages.flatMap((page) => page.entries),
    query,
    next,
  );
  await confirmEndedEpochs(network, listUnconfirmedReceipts(entries, pages), policy.deadlineMs).catch(
    (cause: unknown) => {
      throw new PendingError([], cause);
    },
  );
  return { entries, next, hasMore: pages.some((page) => page.hasMore) };
}

/** Throws an OtherBranchError unless the block of cursor has blockHash. */
export async function checkBranch(network: Network, deadlineMs: number, cursor: string, blockHash: Uint8Array) {
  const height = getCursorHeight(cursor);
  const { hash } = await network.fetchAnswer(deadlineMs, (attempt) => network.fetchHeader(attempt, height));
  if (hash.equals(blockHash)) return;
  throw new OtherBranchError(`cursor ${cursor} is on another branch of the chain; follow the runbook for a fork`);
}
