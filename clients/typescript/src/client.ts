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
  KeyCannotSignError,
  NoIdHistoryError,
  PrunedError,
  UnpublishedMemoError,
  UnreadableOriginalError,
  requireFormat,
  requireProof,
} from "./errors.js";
import type { Attempt } from "./failover.js";
import type { ReadBound } from "./freshness.js";
import { fetchHolds, type HoldPage, type HoldQuery, type HoldRecord } from "./holds.js";
import { AliasDeriver, MAX_DECLARATION_AGE_MS, removeAlias } from "./id_alias.js";
import {
  checkApprovalLead,
  checkDerivedAlias,
  checkEarlierUse,
  checkIdReuse,
  checkIdTimes,
  isKeyUsed,
  listChosenIds,
  listReusableIds,
  mayBeEarlierUse,
  parseGeneratedId,
  type Identity,
  type IdHistory,
} from "./id_reuse.js";
import { parseRandomUuid } from "./identity.js";
import { mayHaveOtherCiphertext, mergeDetails } from "./keyring.js";
import type { SigningKey } from "./keys.js";
import { Network } from "./network.js";
import {
  addApproval,
  buildWithdraw,
  encodeOperation,
  getAccountOwner,
  getContent,
  validateId,
  type Group,
  type Operation,
  type OperationFields,
} from "./operation.js";
import { fetchPaymentState, fetchReceipt } from "./payment_lookups.js";
import type { LookupKey, PaymentState } from "./payment_state.js";
import { PendingError, RefusedCopyError } from "./pending_error.js";
import { findProtocolError, IDENTITY_PROTOCOL_VERSION } from "./protocol.js";
import type { Receipt } from "./receipt.js";
import { explainRefusal, ReceiptResolver, requireUnlinked } from "./resolver.js";
import { getKeyRange, getPrefixRange } from "./state_proof.js";
import { SchemeReader } from "./scheme.js";
import { fetchAccounts, fetchBlindingKey, fetchMembers, type Account, type Member } from "./state_reads.js";
import { Semaphore } from "./semaphore.js";
import { BATCH_LIFETIME_MS, Submitter } from "./submitter.js";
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
  /** The time after which a call gives up one request, and doubles it. It asks others much sooner. Default 5,000. */
  attemptTimeoutMs?: number;
  /**
   * The age of a validator's latest block beyond which the reads for a submission need a read barrier. Default
   * 10,000.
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
/** With the reads that follow submissions, this stays below a signer's concurrent_requests. */
const MAX_CONCURRENT_LOOKUPS = 64;
const STREAM_WAIT_MS = 2000;
const EXPIRY_POLL_INTERVAL_MS = 1000;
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
  readonly #aliases: AliasDeriver;
  readonly #lookups = new Semaphore(MAX_CONCURRENT_LOOKUPS);
  readonly #resolver: ReceiptResolver;

  constructor(options: ClientOptions) {
    this.#options = completeOptions(options);
    const { signer, key } = this.#options;
    this.#directory = new Directory(this.#options, buildCredential(signer, key));
    this.#network = new Network(this.#options, this.#directory);
    this.#submitter = new Submitter(this.#network, signer, key);
    this.#encryptor = new Encryptor(this.#options, this.#network);
    this.#aliases = new AliasDeriver(this.#options, this.#network, this.#encryptor.keyring);
    this.#resolver = new ReceiptResolver(this.#network, this.#encryptor, this.#findPaymentState.bind(this));
  }

  /** Returns the final receipt of operation. Concurrent calls share batches. */
  async submitOperation(operation: Operation): Promise<Receipt> {
    return (await this.submitBatch([operation]))[0]!;
  }

  /** Returns the final receipts of operations, which execute in order and succeed or fail singly. */
  async submitBatch(operations: readonly Operation[]): Promise<Receipt[]> {
    operations = structuredClone(operations); // The caller may reuse its objects while keys are fetched.
    const deadlineMs = this.#computeDeadlineMs();
    const unresolvedIds: string[] = [];
    let cause: unknown;
    const receipts = await this.#sendOperations(operations, deadlineMs).catch((error: unknown) => {
      if (!(error instanceof PendingError)) throw error;
      unresolvedIds.push(...error.ids);
      cause = explainRefusal(error.cause);
      return error.receipts;
    });
    const recordFailure = ({ operation }: Receipt, error: unknown) => {
      unresolvedIds.push(operation.id);
      cause ??= error instanceof PendingError ? error.cause : error;
    };
    const submitted = new Map(operations.map((operation) => [operation.id, operation]));
    const results = await Promise.allSettled(
      receipts.map((receipt) =>
        this.#resolver.resolveReceipt(submitted.get(receipt.operation.id)!, receipt, deadlineMs),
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
   * Stops submitter's group, in which the signer is the submitter, a payer or a payee. The receipt has that group's
   * definite outcome: cancelled, or settled or rejected if it has executed. It needs protocol 5.
   */
  async withdrawGroup(group: Group, submitter = this.#options.signer): Promise<Receipt> {
    const { signer, verifier } = this.#options;
    const receipt = await this.submitOperation(buildWithdraw(submitter, group, verifier.getChainTimeMs()));
    if (receipt.result.outcome !== "cancelled" || submitter !== signer || !mayHaveOtherCiphertext(signer, group)) {
      return receipt;
    }
    // A withdraw names one ciphertext. Only a cancel of the group's ID stops, or finds, a copy under other keys.
    const cancel = await this.submitOperation({ kind: "cancel", id: group.id, createdAtMs: group.createdAtMs });
    if (cancel.result.outcome === "cancelled" || !cancel.result.original) return receipt;
    const original = await this.getOriginal(cancel).catch((cause) => throwWithIds(cause, [group.id]));
    const comparison = this.#encryptor.compareOperations(signer, original.operation, getContent(group));
    if (comparison === "unknown") throw new PendingError([group.id], new UnreadableOriginalError());
    return comparison === "equal" && original.result.reason !== "withdrawn" ? original : receipt;
  }

  /** Returns the receipt of the operation that result.original of receipt names. */
  async getOriginal(receipt: Receipt): Promise<Receipt> {
    requireFormat(receipt.result.original, `the result of ${JSON.stringify(receipt.operation.id)} names no original`);
    return this.#resolver.fetchOriginal(receipt, this.#computeDeadlineMs());
  }

  /**
   * Returns operation as submitOperation would sign it. Call it before an approval, and for a leg of another firm's
   * group.
   */
  async encryptDetails<T extends Operation>(operation: T): Promise<T> {
    const { signer, idHistory } = this.#options;
    const deadlineMs = this.#computeDeadlineMs();
    // No refusal tells the payer of a leg that its blinding key is stale.
    this.#aliases.discardDeclaration(performance.now() - MAX_DECLARATION_AGE_MS);
    const encrypted = await this.#checkAndEncrypt(structuredClone(operation), deadlineMs);
    // approveOperation needs the ID retention, and uses no network.
    if (!idHistory && this.#listCheckedIds(signer, encrypted).length > 0) await this.#confirmEpochs(deadlineMs);
    return encrypted as T;
  }

  /**
   * Returns the idempotency key that "wickerline import" gives to a TxId or a CSV id. An operation that has it in keys
   * never pays beside an imported payment with that reference. Store it with the operation. One whose ID is the reference
   * needs no such key, since the client adds it as the alias. Release 0.4.0 derived another key from a UUID or a padded
   * reference, and the result is that key if the ledger or idHistory has a use of it. For the 32 digits of a random UUID
   * it is that UUID if the ledger has a use only of the UUID.
   */
  async deriveReferenceKey(reference: string): Promise<string> {
    const { signer, idHistory } = this.#options;
    const deadlineMs = this.#computeDeadlineMs();
    await this.#network.confirmHeight(deadlineMs);
    const blindingKey = await fetchBlindingKey(this.#network, deadlineMs, signer);
    const key = this.#encryptor.keyring.deriveReferenceKey(signer, reference, blindingKey);
    const legacyKey = this.#encryptor.keyring.findBlinder(blindingKey)!(signer, reference);
    const isLegacy = legacyKey !== key && (await isKeyUsed(this.#network, deadlineMs, signer, legacyKey, idHistory));
    const uuid = parseRandomUuid(reference);
    if (isLegacy || !uuid || uuid === key) return isLegacy ? legacyKey : key;
    const isConsumed = (identifier: string) => isKeyUsed(this.#network, deadlineMs, signer, identifier, undefined);
    return (await isConsumed(uuid)) && !(await isConsumed(key)) ? uuid : key;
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
    const { verifier, signer, key } = this.#options;
    this.#checkEncrypted(operation);
    if (operation.kind === "group" && submitter !== signer) {
      // The submitter can send the client's legs until the group expires.
      const chosenIds = this.#listCheckedIds(submitter, operation);
      // An approval states no checked-through time, so the ledger cannot catch a retention that a vote has shortened.
      if (chosenIds[0] && !this.#options.idHistory && !verifier.hasCurrentEpochs(MAX_EPOCH_AGE_MS)) {
        throw new NoIdHistoryError(chosenIds[0].id);
      }
      checkIdReuse(verifier, chosenIds, operation.expiresAtMs, this.#options.idHistory);
      checkApprovalLead(verifier, listChosenIds(signer, submitter, operation), operation.expiresAtMs);
      const leadMs = verifier.getLatestEpoch().parameters.idRetentionMs + Number(MAX_CREATION_LEAD_MS);
      requireFormat(
        verifier.getActiveProtocolVersion() >= IDENTITY_PROTOCOL_VERSION ||
          operation.createdAtMs <= Date.now() + leadMs,
        `group is dated over ${leadMs} ms ahead, so a cancel of its id would not stop it; approve it later`,
      );
    }
    return addApproval(verifier.chainId, validateName("submitter", submitter), operation, signer, key);
  }

  /**
   * Returns the receipt that consumed id, which for a leg is that of its group, or undefined if two current validators
   * know none. That proves nothing: only the receipt of a cancel shows that an operation will never execute. For an
   * identifier that an import has linked to a forgotten payment, it throws a PendingError with a LinkedIdentifierError.
   */
  async getReceipt(id: string, signer = this.#options.signer): Promise<Receipt | undefined> {
    const key = this.#buildLookupKey(signer, id);
    const deadlineMs = this.#computeDeadlineMs();
    const receipt = await this.#lookups.runTask(() => this.#findReceipt(key, deadlineMs));
    if (!receipt) return undefined;
    requireUnlinked(receipt, id);
    checkDerivedAlias(key, receipt);
    return receipt;
  }

  async #findReceipt(key: LookupKey, deadlineMs: number): Promise<Receipt | undefined> {
    const fetchOnce = async (attempt: Attempt) => {
      const receipt = await fetchReceipt(this.#network, attempt, key);
      if (receipt) await this.#checkEarlierUse(key, receipt, deadlineMs);
      return receipt;
    };
    try {
      const receipt = await this.#network.fetchAnswer(deadlineMs, fetchOnce);
      if (receipt) return receipt; // A receipt does not age, so only its absence needs current validators.
      await this.#network.confirmHeight(deadlineMs);
      return await this.#network.fetchAgainstDenial(deadlineMs, fetchOnce);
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
    const key = this.#buildLookupKey(signer, id, createdAtMs);
    const deadlineMs = this.#computeDeadlineMs();
    return this.#lookups.runTask(() => this.#findPaymentState(key, deadlineMs));
  }

  async #findPaymentState(key: LookupKey, deadlineMs: number): Promise<PaymentState | undefined> {
    const fetchOnce = async (attempt: Attempt) => {
      const state = await fetchPaymentState(this.#network, attempt, key);
      if (state) await this.#checkEarlierUse(key, state.receipt, deadlineMs, state);
      return state;
    };
    try {
      await this.#network.confirmHeight(deadlineMs);
      const state =
        (await this.#network.fetchAnswer(deadlineMs, fetchOnce)) ??
        (await this.#network.fetchAgainstDenial(deadlineMs, fetchOnce));
      if (!state) return undefined;
      checkDerivedAlias(key, state.receipt, state);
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

  /** Returns the reader of the scheme's suspensions, agents, sponsors and supply. */
  getSchemeReader(): SchemeReader {
    return new SchemeReader(this.#network, () => this.#computeDeadlineMs());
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
    const isChecked = operation.checkedThroughMs !== undefined && submitter === signer;
    return isChecked || (acceptsIncompleteHistory && !idHistory) ? [] : listChosenIds(signer, submitter, operation);
  }

  /** Plaintext would be published, and would give operation another digest than it has once it is encrypted. */
  #checkEncrypted(operation: Operation): void {
    const { legs = [] }: OperationFields = operation;
    requireFormat(
      this.#options.publicMemos || ![operation, ...legs].some(mergeDetails),
      "operation has a plaintext memo or details; call encryptDetails first",
    );
  }

  async #checkEarlierUse(key: LookupKey, receipt: Receipt, deadlineMs: number, state?: PaymentState): Promise<void> {
    const { verifier } = this.#options;
    if (!mayBeEarlierUse(verifier, key, receipt, state)) return;
    await this.#confirmEpochs(deadlineMs);
    checkEarlierUse(verifier, key, receipt, state);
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

  /** A vote may have activated a later protocol than the verified epochs show. */
  async #checkProtocol(operations: readonly Operation[], deadlineMs: number): Promise<void> {
    const findError = () => findProtocolError(operations, this.#options.verifier.getActiveProtocolVersion());
    if (findError()) await this.#network.confirmHeight(deadlineMs);
    const { parameters, startHeight } = this.#options.verifier.getLatestEpoch();
    if (findError() && !findProtocolError(operations, parameters.protocolVersion)) {
      // Governance already shows the protocol, which starts within a few blocks.
      await this.#network.confirmHeight(deadlineMs, { minHeight: startHeight - 1n });
    }
    const error = findError();
    if (error) throw error;
  }

  /** Prepares and submits operations. If the ledger refuses an alias as stale, it repeats that once with new ones. */
  async #sendOperations(operations: readonly Operation[], deadlineMs: number): Promise<Receipt[]> {
    const ids = operations.map(({ id }) => id);
    const prepareInOrder = async () => {
      const prepared = await this.#prepareOperations(operations, deadlineMs);
      if (!(await this.#aliases.wouldLoseOrder(prepared, deadlineMs))) return prepared;
      return this.#prepareOperations(operations.map(removeAlias), deadlineMs);
    };
    // An earlier call with the same IDs may have been sent.
    const ready = await prepareInOrder().catch((error) => throwWithIds(error, ids));
    const sentAtMs = performance.now();
    return this.#submitter.submitOperations(ready, deadlineMs).catch(async (error: unknown) => {
      if (!(error instanceof PendingError && error.cause instanceof RefusedCopyError)) throw error;
      if (error.cause.receipt.result.reason !== "stale_alias") throw error;
      this.#aliases.discardDeclaration(sentAtMs);
      // A second copy must not execute after an operation that follows it.
      if (error.receipts.some(({ operation }, index) => operation.id !== ids[index])) throw error;
      const renewed = await this.#prepareOperations(operations.map(removeAlias), deadlineMs).catch(() =>
        Promise.reject(error),
      );
      return this.#submitter
        .submitOperations(renewed, deadlineMs, error.receipts)
        .catch((cause: unknown) => Promise.reject(cause instanceof PendingError ? cause : error));
    });
  }

  async #prepareOperations(operations: readonly Operation[], deadlineMs: number): Promise<Operation[]> {
    await this.#checkProtocol(operations, deadlineMs);
    const prepared = await Promise.all(
      operations.map((operation) => this.#checkAndEncrypt(this.#adjustCancelTime(operation), deadlineMs)),
    );
    prepared.forEach(encodeOperation); // An invalid operation fails before a read.
    prepared.forEach(checkIdTimes);
    await this.#checkChosenIds(operations, deadlineMs);
    return prepared.map((operation) => this.#addCheckedThrough(operation));
  }

  /** The ledger refuses a future time, and one after that of a generated ID. A cancel of any time lasts forever. */
  #adjustCancelTime(operation: Operation): Operation {
    if (operation.kind !== "cancel") return operation;
    const createdAtMs = parseGeneratedId(operation.id) ?? operation.createdAtMs;
    const nowMs = this.#options.verifier.getChainTimeMs();
    return { ...operation, createdAtMs: createdAtMs > nowMs ? nowMs : createdAtMs };
  }

  /** A client without a history knows only that no ID was used before genesis. The ledger decides if that suffices. */
  #addCheckedThrough(operation: Operation): Operation {
    const { verifier, signer, idHistory } = this.#options;
    if (operation.checkedThroughMs !== undefined || listReusableIds(signer, signer, operation).length === 0) {
      return operation;
    }
    const lacksHistory = !idHistory && this.#listCheckedIds(signer, operation).length > 0;
    return { ...operation, checkedThroughMs: lacksHistory ? verifier.genesisTimeMs : verifier.getChainTimeMs() };
  }

  async #checkAndEncrypt(operation: Operation, deadlineMs: number): Promise<Operation> {
    if (this.#options.verifier.published.hasUnprovenMemo(operation)) await this.#proveOriginal(operation, deadlineMs);
    if (operation.kind === "withdraw") this.#checkEncrypted(operation.group);
    await this.#encryptor.checkApprovalKeys(operation, deadlineMs).catch(async (error: unknown) => {
      // The ledger answers a consumed ID without a check of its approvals, whose keys may have changed since.
      const key = { signer: this.#options.signer, id: operation.id, createdAtMs: operation.createdAtMs };
      if (!(error instanceof KeyCannotSignError && (await this.#findReceipt(key, deadlineMs)))) throw error;
    });
    return this.#encryptor.encryptDetails(await this.#aliases.addAliases(operation, deadlineMs), deadlineMs);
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

  /** A generated ID supplies its own creation time. */
  #buildLookupKey(signer: string, id: string, createdAtMs?: bigint): LookupKey {
    return {
      signer: validateName("signer", signer),
      id: validateId(id),
      createdAtMs: createdAtMs ?? parseGeneratedId(id),
      isAliasOf: (operationId) => this.#aliases.isAliasOf(signer, operationId, id),
    };
  }
}

function throwWithIds(error: unknown, ids: readonly string[]): never {
  throw error instanceof PendingError ? new PendingError(ids, error.cause) : error;
}
