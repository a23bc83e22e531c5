import { setTimeout as waitForDelay } from "node:timers/promises";
import { validateAccount, validateCurrency, validateName } from "./codec.js";
import { buildCredential } from "./credential.js";
import type { Details } from "./details.js";
import { Directory } from "./directory.js";
import { Encryptor } from "./encryptor.js";
import { checkBranch, closeIdleScans, fetchEntries, type Entry, type EntryPage, type EntryQuery } from "./entries.js";
import type { Currency } from "./epoch.js";
import {
  FormatError,
  HoldEndedError,
  KeyCannotSignError,
  PendingError,
  PrunedError,
  UnpublishedMemoError,
  UnreadableOriginalError,
  requireFormat,
  requireProof,
} from "./errors.js";
import type { Attempt } from "./failover.js";
import type { ReadBound } from "./freshness.js";
import { completeFutureCancel } from "./future_cancel.js";
import { fetchHolds, type HoldPage, type HoldQuery, type HoldRecord } from "./holds.js";
import {
  checkEarlierUse,
  checkIdReuse,
  getHoldEndMs,
  listChosenIds,
  type Identity,
  type IdHistory,
} from "./id_reuse.js";
import { mergeDetails } from "./keyring.js";
import type { SigningKey } from "./keys.js";
import { Network } from "./network.js";
import {
  addApproval,
  encodeContent,
  encodeOperation,
  getAccountOwner,
  validateId,
  type Hold,
  type Operation,
  type OperationFields,
} from "./operation.js";
import { fetchPaymentState, fetchReceipt, type LookupKey, type PaymentState } from "./payment_state.js";
import { findOperation, type Receipt } from "./receipt.js";
import { applyHoldState, fetchOriginalHold, resolveRelease, type PaymentReader } from "./released_holds.js";
import { Semaphore } from "./semaphore.js";
import { StartHeightReader, SubmissionStart } from "./start_height.js";
import { getKeyRange, getPrefixRange } from "./state_proof.js";
import { fetchAccounts, fetchMembers, type Account, type Member } from "./state_reads.js";
import { BATCH_LIFETIME_MS, Submitter } from "./submitter.js";
import { provesUnpaidHold } from "./unpaid_holds.js";
import { MAX_CREATION_LEAD_MS, type Verifier } from "./verifier.js";

export interface ClientOptions {
  verifier: Verifier;
  /** The firm or issuer that key belongs to. */
  signer: string;
  key: SigningKey;
  /** HOST:PORT of validators, in order of preference: plaintext on loopback, mutual TLS elsewhere. */
  endpoints: readonly string[];
  /** The firm's encryption key if it is not key, which every memo needs, and its retired encryption keys. */
  encryptionKeys?: readonly SigningKey[];
  /** Sends memos as plaintext, which every member can read, and refuses the elements of details. Default false. */
  publicMemos?: boolean;
  /** Finds the earlier use of an ID that is not from generateIdentity. It is required once the chain forgets IDs. */
  idHistory?: IdHistory;
  /** Sends such IDs without idHistory. Set it only if every retry and cancel has the original's creation time. */
  acceptsIncompleteHistory?: boolean;
  /** The public keys, in hexadecimal, of the observers among endpoints. Any other server needs a consensus key. */
  observerKeys?: readonly string[];
  /** Contacts only endpoints, and no address that a firm has published. Default false. */
  disableFallback?: boolean;
  /** The time after which a call throws a PendingError. Default 60,000. */
  timeoutMs?: number;
  /** The time after which a call gives up one request. It asks further validators much sooner. Default 5,000. */
  attemptTimeoutMs?: number;
  /**
   * The age of a validator's latest block beyond which the reads for a submission need a read barrier. Before protocol
   * 5, no read then counts as current. Default 10,000.
   */
  maxBlockAgeMs?: number;
}

const DEFAULT_OPTIONS = {
  encryptionKeys: [],
  publicMemos: false,
  acceptsIncompleteHistory: false,
  observerKeys: [],
  disableFallback: false,
  timeoutMs: 60_000,
  attemptTimeoutMs: 5000,
  maxBlockAgeMs: 10_000,
};
const ACCOUNT_PAGE_SIZE = 1000;
const STREAM_WAIT_MS = 2000;
const EXPIRY_POLL_INTERVAL_MS = 1000;
/** Limits a hold's wait for its start height to that fraction of its remaining time. A stall confirms no height. */
const START_HEIGHT_TIMEOUT_DIVISOR = 4;
/** Bound the reads that follow submissions. With the outstanding batches they are under a signer's concurrent_requests. */
const MAX_CONCURRENT_LOOKUPS = 128;
const MAX_HOLD_STATE_READS = 64;
/** The age of the latest verified block beyond which the client reads the ID retention again. */
const MAX_EPOCH_AGE_MS = 60_000;

type CompleteOptions = Required<Omit<ClientOptions, "idHistory">> & Pick<ClientOptions, "idHistory">;

function completeOptions(options: ClientOptions): CompleteOptions {
  const stated = Object.entries(options).filter(([, value]) => value !== undefined);
  const complete = { ...DEFAULT_OPTIONS, ...(Object.fromEntries(stated) as ClientOptions) };
  for (const [name, value] of stated) {
    requireFormat(
      name in DEFAULT_OPTIONS || ["verifier", "signer", "key", "endpoints", "idHistory"].includes(name),
      `option ${name} is unknown`,
    );
    const defaultValue = DEFAULT_OPTIONS[name as keyof typeof DEFAULT_OPTIONS] ?? value;
    requireFormat(typeof value === typeof defaultValue, `option ${name} must be a ${typeof defaultValue}`);
    requireFormat(typeof value !== "number" || value > 0, `option ${name} ${value} must be positive`);
  }
  validateName("signer", complete.signer);
  requireFormat(complete.endpoints?.length > 0, "endpoints must name at least one validator");
  return complete;
}

/** Submits operations and reads the ledger. It returns only what it has verified. */
export class Client {
  readonly #options: CompleteOptions;
  readonly #directory: Directory;
  readonly #network: Network;
  readonly #submitter: Submitter;
  readonly #encryptor: Encryptor;
  readonly #startHeights: StartHeightReader;
  readonly #lookups = new Semaphore(MAX_CONCURRENT_LOOKUPS);
  readonly #stateReads = new Semaphore(MAX_HOLD_STATE_READS);

  constructor(options: ClientOptions) {
    this.#options = completeOptions(options);
    const { signer, key } = this.#options;
    this.#directory = new Directory(this.#options, buildCredential(signer, key));
    this.#network = new Network(this.#options, this.#directory);
    this.#submitter = new Submitter(this.#network, signer, key);
    this.#startHeights = new StartHeightReader(this.#network);
    this.#encryptor = new Encryptor(this.#options, this.#network);
  }

  /** Returns the final receipt of operation. Concurrent calls share batches. */
  async submitOperation(operation: Operation): Promise<Receipt> {
    return (await this.submitBatch([operation]))[0]!;
  }

  /** Returns the final receipts of operations, which execute in order and succeed or fail singly. */
  async submitBatch(operations: readonly Operation[]): Promise<Receipt[]> {
    operations = structuredClone(operations); // The caller may reuse its objects while keys are fetched.
    const deadlineMs = this.#computeDeadlineMs();
    const start = new SubmissionStart(this.#network);
    // An earlier call with the same IDs may have been sent.
    const ready = await this.#prepareOperations(operations, deadlineMs).catch((error) =>
      throwWithIds(
        error,
        operations.map(({ id }) => id),
      ),
    );
    if (ready.some(({ kind }) => kind === "hold")) {
      // A hold that is sent after the check opens above start.height, and so needs no read of its state.
      await this.#startHeights.waitForHeight(start, (deadlineMs - performance.now()) / START_HEIGHT_TIMEOUT_DIVISOR);
    } else if (ready.some(({ kind }) => kind === "accept" || kind === "reject")) {
      void this.#startHeights.requestHeight(start);
    }
    const unresolvedIds: string[] = [];
    let cause: unknown;
    const receipts = await this.#submitter.submitOperations(ready, deadlineMs).catch((error: unknown) => {
      if (!(error instanceof PendingError)) throw error;
      unresolvedIds.push(...error.ids);
      cause = error.cause;
      return error.receipts;
    });
    const recordFailure = ({ operation }: Receipt, error: unknown) => {
      unresolvedIds.push(operation.id);
      cause ??= error instanceof PendingError ? error.cause : error;
    };
    const futureCancels = operations.filter(({ createdAtMs }, index) => createdAtMs > ready[index]!.createdAtMs);
    const completions = receipts.map((receipt) => this.#completeCancel(receipt, futureCancels, deadlineMs));
    await Promise.allSettled(completions);
    const reader = this.#createSubmissionReader(start, deadlineMs);
    const results = await Promise.allSettled(
      completions.map(async (completion) =>
        resolveRelease(reader, await this.#resolveReceipt(await completion, reader, deadlineMs)),
      ),
    );
    const finalReceipts: Receipt[] = [];
    for (const [index, result] of results.entries()) {
      if (result.status === "fulfilled") finalReceipts.push(result.value);
      else recordFailure(receipts[index]!, result.reason);
    }
    if (unresolvedIds.length > 0) throw new PendingError(unresolvedIds, cause, finalReceipts);
    return finalReceipts;
  }

  /**
   * Returns operation as submitOperation would sign it. Call it before an approval, and for a leg of another firm's
   * group.
   */
  async encryptDetails<T extends Operation>(operation: T): Promise<T> {
    return (await this.#checkAndEncrypt(structuredClone(operation), this.#computeDeadlineMs())) as T;
  }

  /** Returns the details of signer's operation, or undefined if no key of the client reads them. It uses no network. */
  decryptDetails(signer: string, operation: Operation): Details | undefined {
    return this.#encryptor.keyring.decryptDetails(signer, operation);
  }

  /**
   * Returns operation, which submitter will submit, with the client's second signature or its firm's consent to a
   * group.
   */
  approveOperation<T extends Operation>(operation: T, submitter = this.#options.signer): T {
    const { verifier, signer, key, publicMemos } = this.#options;
    const { legs = [] }: OperationFields = operation;
    requireFormat(
      publicMemos || ![operation, ...legs].some(mergeDetails),
      "operation has a plaintext memo or details; call encryptDetails first",
    );
    if (operation.kind === "group" && submitter !== signer) {
      // The submitter can send the client's legs until the group expires.
      const chosenIds = this.#listCheckedIds(submitter, operation);
      checkIdReuse(verifier, chosenIds, operation.expiresAtMs, this.#options.idHistory);
      const leadMs = verifier.getLatestEpoch().parameters.idRetentionMs + Number(MAX_CREATION_LEAD_MS);
      requireFormat(
        operation.createdAtMs <= Date.now() + leadMs,
        `group is dated over ${leadMs} ms ahead, so a cancel of its id would not stop it; approve it later`,
      );
    }
    return addApproval(verifier.chainId, validateName("submitter", submitter), operation, signer, key);
  }

  /**
   * Returns the receipt that consumed id, which for a leg is that of its group, or undefined if two current validators
   * know none. That proves nothing: only the receipt of a cancel shows that an operation will never execute.
   */
  async getReceipt(id: string, signer = this.#options.signer): Promise<Receipt | undefined> {
    const deadlineMs = this.#computeDeadlineMs();
    const receipt = await this.#findReceipt({ signer: validateName("signer", signer), id: validateId(id) }, deadlineMs);
    const isOpening = receipt?.operation.kind === "hold" && receipt.result.outcome === "settled";
    const findPaymentState = (key: LookupKey) => this.#findPaymentState(key, deadlineMs);
    return isOpening ? applyHoldState({ findPaymentState }, receipt, receipt.operation) : receipt;
  }

  #createSubmissionReader(start: SubmissionStart, deadlineMs: number): PaymentReader {
    const confirmHeight = () => start.confirmHeight(deadlineMs);
    return {
      findOriginalHold: (cancel) => this.#lookups.runTask(() => fetchOriginalHold(this.#network, deadlineMs, cancel)),
      findPaymentState: async (key, receipt) => {
        const isCurrent = () => receipt !== undefined && start.precedesReceipt(receipt);
        if (isCurrent()) return "current";
        // The check takes no slot, so that any number of receipts share one round trip to the witness.
        await confirmHeight();
        return this.#stateReads.runTask(async () =>
          isCurrent() ? "current" : this.#findPaymentState(key, deadlineMs, confirmHeight),
        );
      },
    };
  }

  async #findReceipt(key: LookupKey, deadlineMs: number): Promise<Receipt | undefined> {
    const fetchOnce = (attempt: Attempt) => fetchReceipt(this.#network, attempt, key);
    try {
      const receipt = await this.#network.fetchAnswer(deadlineMs, fetchOnce);
      if (receipt) return receipt; // A receipt does not age, so only its absence needs current validators.
      await this.#network.confirmHeight(deadlineMs);
      return (await this.#network.collectAnswers({ deadlineMs, needsWitness: true }, fetchOnce)).find(Boolean);
    } catch (error) {
      throwWithIds(error, [key.id]);
    }
  }

  /**
   * Returns what has become of signer's payment with id: its outcome, the end of its hold, and its returns. Undefined
   * proves nothing, as for getReceipt. createdAtMs tells an ID that was never used from one that may be forgotten.
   */
  async getPaymentState(
    id: string,
    signer = this.#options.signer,
    createdAtMs?: bigint,
  ): Promise<PaymentState | undefined> {
    const key = { signer: validateName("signer", signer), id: validateId(id), createdAtMs };
    return this.#findPaymentState(key, this.#computeDeadlineMs());
  }

  async #findPaymentState(
    key: LookupKey,
    deadlineMs: number,
    confirmHeight = () => this.#network.confirmHeight(deadlineMs),
  ): Promise<PaymentState | undefined> {
    const { createdAtMs } = key;
    const fetchOnce = async (attempt: Attempt) => {
      const state = await fetchPaymentState(this.#network, attempt, key);
      if (state) checkEarlierUse(this.#options.verifier, createdAtMs, state.receipt, getHoldEndMs(state));
      return state;
    };
    try {
      await confirmHeight();
      if (createdAtMs !== undefined) await this.#confirmEpochs(deadlineMs);
      const state =
        (await this.#network.fetchAnswer(deadlineMs, fetchOnce)) ??
        (await this.#network.collectAnswers({ deadlineMs, needsWitness: true }, fetchOnce)).find(Boolean);
      if (!state) return undefined;
      const { answer } = state;
      return { ...state, answerDetails: answer && this.decryptDetails(answer.signer, answer.operation) };
    } catch (error) {
      throwWithIds(error, [key.id]);
    }
  }

  /** Returns the current state of the account, or undefined if it is proven not to exist or to be closed. */
  async getAccount(name: string, bound?: ReadBound): Promise<Account | undefined> {
    const range = getKeyRange(validateAccount("account", name));
    return (await fetchAccounts(this.#network, this.#computeDeadlineMs(), "GetAccount", { name }, range, bound))
      .accounts[0];
  }

  /**
   * Yields every open account whose name starts with prefix, in order of name. Each page of 1,000 has its own height.
   */
  async *listAccounts(prefix = "", bound?: ReadBound): AsyncGenerator<Account> {
    requireFormat(
      /^[A-Za-z0-9/-]{0,67}$/.test(prefix),
      `prefix ${JSON.stringify(prefix)} cannot start an account name`,
    );
    for (let after: string | undefined = ""; after !== undefined;) {
      const request = { prefix, after, limit: ACCOUNT_PAGE_SIZE };
      const page = await fetchAccounts(
        this.#network,
        this.#computeDeadlineMs(),
        "ListAccounts",
        request,
        getPrefixRange(prefix, after),
        bound,
      );
      yield* page.accounts;
      after = page.nextAfter;
    }
  }

  /** Returns the firms and issuers by name, with their current keys and roles. It needs protocol 2. */
  async listMembers(): Promise<Map<string, Member>> {
    const members = await fetchMembers(this.#network, this.#computeDeadlineMs());
    if (!members) throw new FormatError("the chain still runs protocol 1, which has no proofs of members");
    return members;
  }

  /** Returns the next entries of a firm's accounts, each with its verified receipt and its decrypted details. */
  async listEntries(query: EntryQuery = {}): Promise<EntryPage> {
    const { firm = this.#options.signer, after = "0", incomingOnly = false, limit = 100, waitMs = 0 } = query;
    const complete = { firm: validateName("firm", firm), after, incomingOnly, limit, waitMs };
    const deadlineMs = this.#computeDeadlineMs();
    if (query.afterBlockHash) await checkBranch(this.#network, deadlineMs, after, query.afterBlockHash);
    return fetchEntries(this.#network, deadlineMs, this.#encryptor.keyring, complete);
  }

  /** Yields the entries of listEntries as they commit, until signal aborts or a call fails. */
  async *streamEntries(query: Omit<EntryQuery, "waitMs"> = {}, signal?: AbortSignal): AsyncGenerator<Entry> {
    for (let { after, afterBlockHash } = query; !signal?.aborted;) {
      const page = await this.listEntries({ limit: 1000, ...query, after, afterBlockHash, waitMs: STREAM_WAIT_MS });
      yield* page.entries;
      after = page.next;
      afterBlockHash = undefined;
    }
  }

  /** Returns a current page of a firm's open or expired holds. It needs protocol 3. */
  async listHolds(query: HoldQuery = {}): Promise<HoldPage> {
    const { firm = this.#options.signer, isIncoming = false, isExpired = false, after = "", limit = 1000 } = query;
    return fetchHolds(this.#network, this.#computeDeadlineMs(), { firm, isIncoming, isExpired, after, limit });
  }

  /**
   * Yields each hold that expires without an answer, once and in order, until signal aborts or a call fails. It throws
   * a PrunedError if the ledger no longer keeps the expiries that follow after.
   */
  async *streamExpiredHolds(
    query: Omit<HoldQuery, "isExpired"> = {},
    signal?: AbortSignal,
  ): AsyncGenerator<HoldRecord> {
    for (let { after } = query; !signal?.aborted;) {
      const page = await this.listHolds({ ...query, after, isExpired: true });
      if (page.mayOmitHolds && after) throw new PrunedError(`the ledger has dropped expired holds after ${after}`);
      yield* page.holds;
      after = page.next;
      if (page.isLast) await waitForDelay(EXPIRY_POLL_INTERVAL_MS);
    }
  }

  /**
   * Returns the currency with code from the verified epochs, and fetches later epochs if they lack it.
   * It throws a PendingError, without IDs, if no validator proves the currency within timeoutMs.
   */
  async getCurrency(code: string): Promise<Currency> {
    validateCurrency(code);
    const findCurrency = () =>
      this.#options.verifier.getLatestEpoch().currencies.find((currency) => currency.code === code);
    return (
      findCurrency() ??
      this.#network.fetchAnswer(this.#computeDeadlineMs(), async (attempt) => {
        await this.#network.fetchEpochChanges(attempt);
        const currency = findCurrency();
        requireProof(currency, `no verified epoch has the currency ${code}`);
        return currency;
      })
    );
  }

  /** Idle connections also close by themselves, and keep no process alive. */
  closeConnections(): void {
    closeIdleScans(this.#network);
    this.#directory.closeConnections();
  }

  #computeDeadlineMs(): number {
    return performance.now() + this.#options.timeoutMs;
  }

  #listCheckedIds(submitter: string, operation: Operation): Identity[] {
    const { signer, idHistory, acceptsIncompleteHistory } = this.#options;
    return acceptsIncompleteHistory && !idHistory ? [] : listChosenIds(signer, submitter, operation);
  }

  /** A vote may have shortened the ID retention. */
  async #confirmEpochs(deadlineMs: number): Promise<void> {
    const { verifier, maxBlockAgeMs } = this.#options;
    const hasCurrentEpochs = () => verifier.hasCurrentEpochs(Math.max(MAX_EPOCH_AGE_MS, maxBlockAgeMs));
    if (!hasCurrentEpochs()) await this.#network.confirmRecentHeight(deadlineMs);
    if (!hasCurrentEpochs()) {
      await this.#network.fetchAnswer(deadlineMs, async (attempt) => {
        await this.#network.fetchEpochChanges(attempt);
        await this.#network.confirmRecentHeight(deadlineMs);
        requireProof(hasCurrentEpochs(), "the validator does not supply the epoch that the latest block announces");
      });
    }
  }

  /** Covers every block that can execute operations. */
  async #checkChosenIds(operations: readonly Operation[], deadlineMs: number): Promise<void> {
    const { verifier, signer, idHistory, timeoutMs } = this.#options;
    const chosenIds = operations.flatMap((operation) => this.#listCheckedIds(signer, operation));
    if (chosenIds.length === 0) return;
    const lastBlockTimeMs = BigInt(Math.ceil(Date.now() + timeoutMs + BATCH_LIFETIME_MS));
    if (!idHistory) await this.#confirmEpochs(deadlineMs);
    checkIdReuse(verifier, chosenIds, lastBlockTimeMs + BigInt(verifier.getClockLagMs()), idHistory);
  }

  async #prepareOperations(operations: readonly Operation[], deadlineMs: number): Promise<Operation[]> {
    const prepared = await Promise.all(operations.map((operation) => this.#prepareOperation(operation, deadlineMs)));
    prepared.forEach(encodeOperation); // An invalid operation fails before a read.
    await this.#checkChosenIds(operations, deadlineMs);
    return prepared;
  }

  async #prepareOperation(operation: Operation, deadlineMs: number): Promise<Operation> {
    if (operation.kind !== "cancel" || !(operation.createdAtMs > Date.now())) {
      return this.#checkAndEncrypt(operation, deadlineMs);
    }
    // The ledger refuses a future time. Under protocol 2 a cancel of any time covers its ID forever.
    await this.#network.confirmHeight(deadlineMs);
    return this.#network.getProtocolVersion() >= 2 ? { ...operation, createdAtMs: BigInt(Date.now()) } : operation;
  }

  /** Returns receipt, unless it belongs to one of futureCancels, which it then removes and completes. */
  async #completeCancel(receipt: Receipt, futureCancels: Operation[], deadlineMs: number): Promise<Receipt> {
    const index = futureCancels.findIndex(
      ({ kind, id }) => kind === receipt.operation.kind && id === receipt.operation.id,
    );
    if (index < 0 || this.#network.getProtocolVersion(receipt.commit.header.height) < 4) return receipt;
    return completeFutureCancel(
      futureCancels.splice(index, 1)[0]!,
      receipt,
      async (cancel) => (await this.#submitter.submitOperations([cancel], deadlineMs))[0]!,
    );
  }

  async #checkAndEncrypt(operation: Operation, deadlineMs: number): Promise<Operation> {
    if (this.#options.verifier.published.hasUnprovenMemo(operation)) await this.#proveOriginal(operation, deadlineMs);
    if (operation.kind === "hold") await this.#checkHoldLifetime(operation, deadlineMs);
    await this.#encryptor.checkApprovalKeys(operation, deadlineMs).catch(async (error: unknown) => {
      // The ledger answers a consumed ID without a check of its approvals, whose keys may have changed since.
      const key = { signer: this.#options.signer, id: operation.id, createdAtMs: operation.createdAtMs };
      const original = error instanceof KeyCannotSignError && (await this.#findReceipt(key, deadlineMs));
      if (!original) throw error;
      checkEarlierUse(this.#options.verifier, operation.createdAtMs, original);
    });
    return this.#encryptor.encryptDetails(operation, deadlineMs);
  }

  /** Looks up the original of answer by its ID alone, which reveals nothing about its memo. */
  async #proveOriginal(answer: OperationFields, deadlineMs: number): Promise<void> {
    const { id, debit } = answer.original!;
    let cause: unknown = "no block has it in this form";
    await this.#findReceipt({ id, signer: getAccountOwner(debit) }, deadlineMs).catch((error: unknown) => {
      if (!(error instanceof PendingError && error.cause instanceof PrunedError)) throw error;
      cause = error.cause;
    });
    if (this.#options.verifier.published.hasUnprovenMemo(answer)) throw new UnpublishedMemoError(id, cause);
  }

  /** Before protocol 3 the ledger would forget the ID of an open hold, and then cancel it or use it again. */
  async #checkHoldLifetime({ createdAtMs, expiresAtMs }: Hold, deadlineMs: number): Promise<void> {
    const getParameters = () => this.#options.verifier.getLatestEpoch().parameters;
    // An epoch that is only announced may have changed the ID retention already, but not the protocol.
    const isIdRetained = () =>
      this.#network.getProtocolVersion(this.#network.verifiedHeight + 1n) >= 3 ||
      expiresAtMs - createdAtMs <= getParameters().idRetentionMs;
    if (!isIdRetained()) await this.#network.confirmHeight(deadlineMs);
    requireFormat(
      isIdRetained(),
      `before protocol 3, a hold must expire within the ID retention of ${getParameters().idRetentionMs} ms`,
    );
  }

  async #resolveReceipt(receipt: Receipt, reader: PaymentReader, deadlineMs: number): Promise<Receipt> {
    const { operation, result, commit } = receipt;
    if (result.outcome === "conflict") return this.#resolveConflict(receipt, deadlineMs);
    // The ledger also gives these reasons for an answered hold whose record it no longer has, or never had.
    const isLate = result.reason === "expired" || result.reason === "hold_not_open";
    if (!isLate || (operation.kind !== "accept" && operation.kind !== "reject")) return receipt;
    const hold = operation.original;
    const horizonMs = this.#options.verifier.computeIdHorizonMs(commit.header.timeMs) ?? 0n;
    const protocolVersion = this.#network.getProtocolVersion(commit.header.height);
    // Such a proof counts only if it is current: the hold may have opened and paid after an earlier execution.
    const proof = provesUnpaidHold(receipt, hold, { horizonMs, protocolVersion }) ? receipt : undefined;
    const key = { signer: getAccountOwner(hold.debit), id: hold.id, createdAtMs: hold.createdAtMs };
    const state = await reader.findPaymentState(key, proof).catch(() => {
      throw new HoldEndedError(receipt, undefined);
    });
    if (state === "current") return receipt;
    const isSameHold = state !== undefined && encodeContent(state.operation).equals(encodeContent(hold));
    if (isSameHold && !state.isPaid && state.status !== "hold_ended") return receipt;
    // The ledger still remembers every operation of that time, so this hold has never opened.
    const laterHorizonMs = this.#options.verifier.computeIdHorizonMs(commit.header.timeMs) ?? 0n;
    if (!isSameHold && result.reason === "hold_not_open" && hold.createdAtMs >= laterHorizonMs) return receipt;
    throw new HoldEndedError(receipt, isSameHold ? state : undefined);
  }

  /**
   * The ledger compares bytes, so to it a retry under other encryption keys is a conflict. The client compares
   * plaintext, and throws if it cannot read the original.
   */
  async #resolveConflict(conflict: Receipt, deadlineMs: number): Promise<Receipt> {
    const { signer, operation } = conflict;
    const { memo, encryptedDetails, legs }: OperationFields = operation;
    if (!memo && !encryptedDetails && !legs) return conflict;
    const original = await this.#lookups.runTask(() => this.#findReceipt({ signer, id: operation.id }, deadlineMs));
    const { height, index } = conflict.result.original!;
    if (original?.commit.header.height !== height || original.index !== index)
      throw new Error("no validator shows the operation that consumed the ID");
    const consumer = findOperation(original, signer, operation.id)!;
    const comparison = this.#encryptor.compareOperations(signer, consumer, operation);
    if (comparison === "unknown") throw new UnreadableOriginalError(); // Either receipt could be a wrong answer.
    return comparison === "equal" ? original : conflict;
  }
}

function throwWithIds(error: unknown, ids: readonly string[]): never {
  throw error instanceof PendingError ? new PendingError(ids, error.cause) : error;
}
