import { setTimeout as waitForDelay } from "node:timers/promises";
import { BlockReader } from "./block_reader.js";
import type { Details } from "./details.js";
import { OtherBranchError, PrunedError, requireFormat } from "./errors.js";
import type { Keyring } from "./keyring.js";
import type { Network } from "./network.js";
import { getAccountOwner, getTerms, type Operation, type OperationFields } from "./operation.js";
import { PendingError } from "./pending_error.js";
import { isSuccess, type Receipt } from "./receipt.js";

const SIDES = ["debit", "credit"] as const;
const MAX_WAIT_MS = 15_000;
const POLL_INTERVAL_MS = 200;
/** The time after which a page that is not full reads no further block. */
const MAX_SCAN_MS = 2000;
/** How long a scan with a backlog goes without a check of the chain's height, which also shows the end of an epoch. */
const MAX_CONFIRMATION_AGE_MS = 10_000;
/** The stream of an idle scan takes one of the signer's 16 subscriptions at its validator. */
const MAX_IDLE_SCANS = 4;
const IDLE_STREAM_TIMEOUT_MS = 2000;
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
  /** The change of the balance in minor units: negative for a debit, and 0 for a hold, reject or message. */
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
  if (!isSuccess(result.outcome) || result.original) return [];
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

/** The position of a query in the chain. The next page continues it, so that no block is downloaded twice. */
class EntryScan {
  /** The proven entries that no page has returned yet. */
  #entries: Entry[] = [];
  readonly #reader: BlockReader;
  /** The chain's height at confirmedAtMs. */
  #targetHeight = 0n;
  #confirmedAtMs = -Infinity;

  constructor(
    private readonly network: Network,
    private readonly keyring: Keyring,
    { after, firm }: CompleteQuery,
  ) {
    const afterHeight = getCursorHeight(after);
    const firstHeight = after.includes("-") && afterHeight > 0n ? afterHeight : afterHeight + 1n;
    this.#reader = new BlockReader(network, firstHeight, (receipt) => concernsFirm(receipt, firm));
  }

  /** Returns a page from whole blocks. Only one that ends the backlog needs the chain's present height. */
  async provePage(deadlineMs: number, query: CompleteQuery): Promise<EntryPage> {
    const { after, limit } = query;
    const hasBacklog = () => this.#entries.length > limit || this.#reader.nextHeight <= this.#targetHeight;
    const isRecent = performance.now() - this.#confirmedAtMs < MAX_CONFIRMATION_AGE_MS;
    if (isRecent) await this.#readBlocks(deadlineMs, query);
    if (!isRecent || !hasBacklog()) {
      await this.#reader.runHeaderCheck(() => this.network.confirmHeight(deadlineMs));
      this.#targetHeight = this.network.verifiedHeight;
      this.#confirmedAtMs = performance.now();
      await this.#readBlocks(deadlineMs, query);
    }
    const hasMore = hasBacklog();
    const entries = this.#entries.splice(0, limit);
    const end = this.#entries.length > 0 ? entries.at(-1)!.cursor : String(this.#reader.nextHeight - 1n);
    return { entries, next: compareCursors(end, after) > 0 ? end : after, hasMore };
  }

  closeStream(): void {
    this.#reader.closeStream();
  }

  /** Adds the entries of further blocks. It throws if it has nothing to return, unless a block is still arriving. */
  async #readBlocks(deadlineMs: number, { firm, after, limit, incomingOnly }: CompleteQuery): Promise<void> {
    const reader = this.#reader;
    const firstHeight = reader.nextHeight;
    const scanEndMs = performance.now() + Math.min(MAX_SCAN_MS, (deadlineMs - performance.now()) / 4);
    while (reader.nextHeight <= this.#targetHeight && this.#entries.length < limit) {
      const hasProgress = reader.nextHeight > firstHeight || this.#entries.length > 0;
      if (hasProgress && performance.now() >= scanEndMs) break;
      const block = await reader.readBlock(hasProgress ? scanEndMs : deadlineMs).catch((error: unknown) => {
        // The next page reports the pruned block.
        if (!(hasProgress && error instanceof PendingError && error.cause instanceof PrunedError)) throw error;
      });
      if (!block && (hasProgress || reader.isReceiving)) break;
      if (!block) throw reader.buildTimeoutError();
      const selected = block.receipts
        .flatMap((receipt) => listReceiptEntries(receipt, firm, this.keyring))
        .filter((entry) => (!incomingOnly || isIncoming(entry)) && compareCursors(entry.cursor, after) > 0);
      this.#entries = this.#entries.concat(selected);
    }
    // A block that arrives just before deadlineMs must not fail its page.
    const confirmationEndMs = Math.max(deadlineMs, performance.now() + this.network.attemptTimeoutMs);
    if (reader.nextHeight > firstHeight) await reader.confirmBlocks(confirmationEndMs);
  }
}

/** The scans of each client that wait for their next page, by query, the oldest first. */
const idleScans = new WeakMap<Network, Map<string, { scan: EntryScan; timer: NodeJS.Timeout }>>();

function getQueryKey({ firm, incomingOnly, after }: CompleteQuery): string {
  return `${firm} ${incomingOnly} ${after}`;
}

function takeScan(network: Network, queryKey: string): EntryScan | undefined {
  const idle = idleScans.get(network)?.get(queryKey);
  idleScans.get(network)?.delete(queryKey);
  clearTimeout(idle?.timer);
  return idle?.scan;
}

function storeScan(network: Network, queryKey: string, scan: EntryScan): void {
  const scans = idleScans.get(network) ?? new Map();
  idleScans.set(network, scans);
  takeScan(network, queryKey)?.closeStream();
  if (scans.size >= MAX_IDLE_SCANS) takeScan(network, [...scans.keys()][0])!.closeStream();
  scans.set(queryKey, { scan, timer: setTimeout(() => scan.closeStream(), IDLE_STREAM_TIMEOUT_MS).unref() });
}

/** Ends the downloads that wait for a next page. */
export function closeIdleScans(network: Network): void {
  for (const queryKey of idleScans.get(network)?.keys() ?? []) takeScan(network, queryKey)!.closeStream();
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
  const scan = takeScan(network, getQueryKey(query)) ?? new EntryScan(network, keyring, query);
  try {
    for (let { after } = query; ;) {
      const page = await scan.provePage(deadlineMs + waitMs, { ...query, after });
      const remainingMs = waitEndMs - performance.now();
      after = page.next;
      if (page.entries.length > 0 || page.hasMore || remainingMs <= 0) {
        storeScan(network, getQueryKey({ ...query, after }), scan);
        return page;
      }
      await waitForDelay(Math.min(POLL_INTERVAL_MS, remainingMs));
    }
  } catch (error) {
    scan.closeStream();
    throw error;
  }
}

/** Throws an OtherBranchError unless the block of cursor has blockHash. */
export async function checkBranch(network: Network, deadlineMs: number, cursor: string, blockHash: Uint8Array) {
  const height = getCursorHeight(cursor);
  const { hash } = await network.fetchAnswer(deadlineMs, (attempt) => network.fetchHeader(attempt, height));
  if (hash.equals(blockHash)) return;
  throw new OtherBranchError(`cursor ${cursor} is on another branch of the chain; follow the runbook for a fork`);
}
