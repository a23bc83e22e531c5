import { decode } from "./codec.js";
import type { Details } from "./details.js";
import { OtherBranchError, requireFormat, requireProof } from "./errors.js";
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
  const [, height, index, leg = "0", side] =
    /^(\d{1,19})(?:-(\d{1,10})(?:\.(\d{1,10}))?-(debit|credit))?$/.exec(cursor) ?? [];
  requireFormat(height, `cursor ${JSON.stringify(cursor)} must be HEIGHT or HEIGHT-INDEX-SIDE, such as "120-5-credit"`);
  const position = index ? index.padStart(10, "0") + leg.padStart(10, "0") + (side === "debit" ? 1 : 2) : "~";
  return height.padStart(19, "0") + position;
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
  const receipts = (response.receipts ?? []).map((encoded) => decode(decodeBase64(encoded), readReceipt));
  await network.verifyReceipts(attempt, receipts);
  const entries = receipts.flatMap((receipt) => listReceiptEntries(receipt, firm, keyring));
  return { entries: incomingOnly ? entries.filter(isIncoming) : entries, next, hasMore };
}

/**
 * Receipts prove entries, but not that none is missing. So a page is the union of two validators' pages, as far as
 * both reach, and one validator cannot hide an entry while another is reachable.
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
    hedgeDelayMs: waitMs + PAGE_HEDGE_DELAY_MS,
    attemptTimeoutMs: waitMs + network.attemptTimeoutMs,
  };
  const pages = await network.collectAnswers(policy, async (attempt) => ({
    ...(await fetchPage(network, attempt, keyring, query)),
    endpoint: attempt.endpoint,
  }));
  const { next, endpoint, ...shortest } = pages.toSorted((left, right) => compareCursors(left.next, right.next))[0]!;
  // A validator that returns short pages would otherwise delay the reader indefinitely.
  if (shortest.hasMore && shortest.entries.length < limit && pages.some((page) => page.next !== next))
    endpoint.recordFailure();
  const entriesByCursor = new Map(pages.flatMap((page) => page.entries).map((entry) => [entry.cursor, entry]));
  const entries = [...entriesByCursor.values()]
    .filter(({ cursor }) => compareCursors(cursor, after) > 0 && compareCursors(cursor, next) <= 0)
    .sort((left, right) => compareCursors(left.cursor, right.cursor));
  return { entries, next, hasMore: pages.some((page) => page.hasMore) };
}

/** Throws an OtherBranchError unless the block of cursor has blockHash. */
export async function checkBranch(network: Network, deadlineMs: number, cursor: string, blockHash: Uint8Array) {
  const height = BigInt(getSortKey(cursor).slice(0, 19));
  const { hash } = await network.fetchAnswer(deadlineMs, (attempt) => network.fetchHeader(attempt, height));
  if (hash.equals(blockHash)) return;
  throw new OtherBranchError(`cursor ${cursor} is on another branch of the chain; follow the runbook for a fork`);
}
