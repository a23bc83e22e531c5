import { setTimeout as waitForDelay } from "node:timers/promises";
import { BlockReader } from "./block.js";
import type { Details } from "./details.js";
import { OtherBranchError, requireFormat } from "./errors.js";
import type { Keyring } from "./keyring.js";
import type { Network } from "./network.js";
import { getAccountOwner, getTerms, type Operation, type OperationFields } from "./operation.js";
import type { Receipt } from "./receipt.js";

const SIDES = ["debit", "credit"] as const;
const MAX_WAIT_MS = 15_000;
const POLL_INTERVAL_MS = 200;
/** The time after which a page that is not full reads no further block. */
const MAX_SCAN_MS = 2000;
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
  if (!["settled", "released"].includes(result.outcome) || result.original) return [];
  if (operation.kind !== "group") return buildEntries(receipt, signer, operation, position, firm, keyring);
  return operation.legs.flatMap((leg, legIndex) =>
    buildEntries(receipt, getAccountOwner(leg.debit), leg, `${position}.${legIndex + 1}`, firm, keyring),
  );
}

function isIncoming({ side, currency, operation }: Entry): boolean {
  return side === "credit" && currency !== undefined && operation.kind !== "open_account";
}

function concernsFirm({ operation }: Receipt, firm: string): boolean {
  return (operation.kind === "group" ? operation.legs : [operation])
    .map(getTerms)
    .some(({ debit, credit }) => [debit, credit].some((account) => account && getAccountOwner(account) === firm));
}

/** The entries that a client has proven beyond its last full page, so that the next does not read their blocks again. */
const remainders = new WeakMap<Network, { queryKey: string; entries: Entry[]; endHeight: bigint }>();

function getQueryKey({ firm, incomingOnly, after }: CompleteQuery): string {
  return `${firm} ${incomingOnly} ${after}`;
}

function takeRemainder(network: Network, query: CompleteQuery): { entries: Entry[]; endHeight: bigint } | undefined {
  const remainder = remainders.get(network);
  return remainder?.queryKey === getQueryKey(query) && remainders.delete(network) ? remainder : undefined;
}

/** Returns a page from whole blocks up to the verified height. */
async function provePage(
  network: Network,
  deadlineMs: number,
  keyring: Keyring,
  query: CompleteQuery,
): Promise<EntryPage> {
  const { firm, after, limit, incomingOnly } = query;
  const { verifiedHeight } = network;
  const afterHeight = getCursorHeight(after);
  const startHeight = after.includes("-") && afterHeight > 0n ? afterHeight - 1n : afterHeight;
  let { entries, endHeight } = takeRemainder(network, query) ?? { entries: [], endHeight: startHeight };
  const reader = new BlockReader(network, deadlineMs, (receipt) => concernsFirm(receipt, firm));
  const scanEndMs = performance.now() + Math.min(MAX_SCAN_MS, (deadlineMs - performance.now()) / 4);
  while (endHeight < verifiedHeight && entries.length < limit) {
    const blocks = await reader.fetchBlocks(endHeight + 1n, verifiedHeight);
    const selected = blocks
      .flatMap(({ receipts }) => receipts)
      .flatMap((receipt) => listReceiptEntries(receipt, firm, keyring))
      .filter((entry) => (!incomingOnly || isIncoming(entry)) && compareCursors(entry.cursor, after) > 0);
    entries = entries.concat(selected);
    endHeight += BigInt(blocks.length);
    if (performance.now() >= scanEndMs) break;
  }
  let next = endHeight > startHeight ? String(endHeight) : after;
  if (entries.length > limit) {
    next = entries[limit - 1]!.cursor;
    const queryKey = getQueryKey({ ...query, after: next });
    remainders.set(network, { queryKey, entries: entries.splice(limit), endHeight });
  }
  return { entries, next, hasMore: compareCursors(next, String(verifiedHeight)) < 0 };
}

/** Receipts prove entries, but not that none is missing. So a page comes from whole blocks. */
export async function fetchEntries(
  network: Network,
  deadlineMs: number,
  keyring: Keyring,
  query: CompleteQuery,
): Promise<EntryPage> {
  const { limit, waitMs } = query;
  getSortKey(query.after); // Validates it.
  requireFormat(Number.isInteger(limit) && limit >= 1 && limit <= 1000, `limit ${limit} must be from 1 to 1000`);
  requireFormat(
    Number.isInteger(waitMs) && waitMs >= 0 && waitMs <= MAX_WAIT_MS,
    `waitMs ${waitMs} must be from 0 to ${MAX_WAIT_MS}`,
  );
  const waitEndMs = performance.now() + waitMs;
  for (let { after } = query; ;) {
    await network.confirmHeight(deadlineMs + waitMs);
    const page = await provePage(network, deadlineMs + waitMs, keyring, { ...query, after });
    const remainingMs = waitEndMs - performance.now();
    if (page.entries.length > 0 || page.hasMore || remainingMs <= 0) return page;
    after = page.next;
    await waitForDelay(Math.min(POLL_INTERVAL_MS, remainingMs));
  }
}

/** Throws an OtherBranchError unless the block of cursor has blockHash. */
export async function checkBranch(network: Network, deadlineMs: number, cursor: string, blockHash: Uint8Array) {
  const height = getCursorHeight(cursor);
  const { hash } = await network.fetchAnswer(deadlineMs, (attempt) => network.fetchHeader(attempt, height));
  if (hash.equals(blockHash)) return;
  throw new OtherBranchError(`cursor ${cursor} is on another branch of the chain; follow the runbook for a fork`);
}
