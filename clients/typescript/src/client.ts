import { decode, validateAccount, validateCurrency, validateName } from "./codec.js";
import { buildCredential } from "./credential.js";
import type { Details } from "./details.js";
import { Directory } from "./directory.js";
import { Encryptor } from "./encryptor.js";
import { fetchEntries, type Entry, type EntryPage, type EntryQuery } from "./entries.js";
import type { Currency } from "./epoch.js";
import {
  FormatError,
  PendingError,
  PrunedError,
  UnreadableOriginalError,
  requireFormat,
  requireProof,
} from "./errors.js";
import type { Attempt } from "./failover.js";
import { mergeDetails } from "./keyring.js";
import type { SigningKey } from "./keys.js";
import { decodeBase64, type GetOperationStatusResponse } from "./messages.js";
import { Network } from "./network.js";
import { addApproval, validateId, type Operation, type OperationFields } from "./operation.js";
import { findOperation, readReceipt, type Receipt } from "./receipt.js";
import { getKeyRange, getPrefixRange } from "./state_proof.js";
import { fetchAccounts, fetchMembers, usesProtocolV2, type Account, type Member } from "./state_reads.js";
import { Submitter } from "./submitter.js";
import type { Verifier } from "./verifier.js";

export interface ClientOptions {
  verifier: Verifier;
  /** The firm or issuer that key belongs to. */
  signer: string;
  key: SigningKey;
  /** HOST:PORT of validators, in order of preference: plaintext on loopback, mutual TLS elsewhere. */
  endpoints: readonly string[];
  /** The firm's encryption key if it is not key, which every memo needs, and its retired encryption keys. */
  encryptionKeys?: readonly SigningKey[];
  /** Sends memos as plaintext, which every member can read, and drops the elements of details. Default false. */
  publicMemos?: boolean;
  /** The public keys, in hexadecimal, of the observers among endpoints. Any other server needs a consensus key. */
  observerKeys?: readonly string[];
  /** Contacts only endpoints, and no address that a firm has published. Default false. */
  disableFallback?: boolean;
  /** The time after which a call throws a PendingError. Default 60,000. */
  timeoutMs?: number;
  /** The time after which a call gives up one request. It asks further validators much sooner. Default 5,000. */
  attemptTimeoutMs?: number;
  /** The age of the latest block beyond which no read counts as current. Default 10,000. */
  maxBlockAgeMs?: number;
}

const DEFAULT_OPTIONS = {
  encryptionKeys: [],
  publicMemos: false,
  observerKeys: [],
  disableFallback: false,
  timeoutMs: 60_000,
  attemptTimeoutMs: 5000,
  maxBlockAgeMs: 10_000,
};
const ACCOUNT_PAGE_SIZE = 1000;
const STREAM_WAIT_MS = 2000;

function completeOptions(options: ClientOptions): Required<ClientOptions> {
  const stated = Object.entries(options).filter(([, value]) => value !== undefined);
  const complete = { ...DEFAULT_OPTIONS, ...(Object.fromEntries(stated) as ClientOptions) };
  for (const [name, value] of stated) {
    requireFormat(
      name in DEFAULT_OPTIONS || ["verifier", "signer", "key", "endpoints"].includes(name),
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
  readonly #options: Required<ClientOptions>;
  readonly #directory: Directory;
  readonly #network: Network;
  readonly #submitter: Submitter;
  readonly #encryptor: Encryptor;

  constructor(options: ClientOptions) {
    this.#options = completeOptions(options);
    const { signer, key } = this.#options;
    this.#directory = new Directory(this.#options, buildCredential(signer, key));
    this.#network = new Network(this.#options, this.#directory);
    this.#submitter = new Submitter(this.#network, signer, key);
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
    const prepared = Promise.all(operations.map((operation) => this.#prepareOperation(operation, deadlineMs)));
    // An earlier call with the same IDs may have been sent.
    const ready = await prepared.catch((error) =>
      throwWithIds(
        error,
        operations.map(({ id }) => id),
      ),
    );
    const receipts = await this.#submitter.submitOperations(ready, deadlineMs);
    const finalReceipts: Receipt[] = [];
    const unresolvedIds: string[] = [];
    let cause: unknown;
    for (const receipt of receipts) {
      try {
        finalReceipts.push(receipt.result.outcome === "conflict" ? await this.#resolveConflict(receipt) : receipt);
      } catch (error) {
        unresolvedIds.push(receipt.operation.id);
        cause = error instanceof PendingError ? error.cause : error;
      }
    }
    if (unresolvedIds.length > 0) throw new PendingError(unresolvedIds, cause, finalReceipts);
    return finalReceipts;
  }

  /**
   * Returns operation as submitOperation would sign it. Call it before an approval, and for a leg of another firm's
   * group.
   */
  async encryptDetails<T extends Operation>(operation: T): Promise<T> {
    return (await this.#encryptor.encryptDetails(structuredClone(operation), this.#computeDeadlineMs())) as T;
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
    return addApproval(verifier.chainId, validateName("submitter", submitter), operation, signer, key);
  }

  /**
   * Returns the receipt that consumed id, which for a leg is that of its group, or undefined if two current validators
   * know none. That proves nothing: only the receipt of a cancel shows that an operation will never execute.
   */
  async getReceipt(id: string, signer = this.#options.signer): Promise<Receipt | undefined> {
    const request = { signer: validateName("signer", signer), id: validateId(id) };
    const deadlineMs = this.#computeDeadlineMs();
    const fetchReceipt = (attempt: Attempt) => this.#fetchReceipt(attempt, request);
    try {
      const receipt = await this.#network.fetchAnswer(deadlineMs, fetchReceipt);
      if (receipt) return receipt; // A receipt does not age, so only its absence needs current validators.
      await this.#network.confirmHeight(deadlineMs);
      return (await this.#network.collectAnswers({ deadlineMs, needsWitness: true }, fetchReceipt)).find(Boolean);
    } catch (error) {
      throwWithIds(error, [id]);
    }
  }

  /** Returns the current state of the account, or undefined if it is proven not to exist or to be closed. */
  async getAccount(name: string): Promise<Account | undefined> {
    const range = getKeyRange(validateAccount("account", name));
    return (await fetchAccounts(this.#network, this.#computeDeadlineMs(), "GetAccount", { name }, range)).accounts[0];
  }

  /**
   * Yields every open account whose name starts with prefix, in order of name. Each page of 1,000 has its own height.
   */
  async *listAccounts(prefix = ""): AsyncGenerator<Account> {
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
    return fetchEntries(this.#network, this.#computeDeadlineMs(), this.#encryptor.keyring, complete);
  }

  /** Yields the entries of listEntries as they commit, until signal aborts or a call fails. */
  async *streamEntries(query: Omit<EntryQuery, "waitMs"> = {}, signal?: AbortSignal): AsyncGenerator<Entry> {
    for (let { after } = query; !signal?.aborted;) {
      const page = await this.listEntries({ limit: 1000, ...query, after, waitMs: STREAM_WAIT_MS });
      yield* page.entries;
      after = page.next;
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
    this.#directory.closeConnections();
  }

  #computeDeadlineMs(): number {
    return performance.now() + this.#options.timeoutMs;
  }

  async #prepareOperation(operation: Operation, deadlineMs: number): Promise<Operation> {
    if (operation.kind !== "cancel" || !(operation.createdAtMs > Date.now())) {
      return this.#encryptor.encryptDetails(operation, deadlineMs);
    }
    // The ledger refuses a future time. Under protocol 2 a cancel of any time covers its ID forever.
    await this.#network.confirmHeight(deadlineMs);
    return usesProtocolV2(this.#network) ? { ...operation, createdAtMs: BigInt(Date.now()) } : operation;
  }

  /**
   * The ledger compares bytes, so to it a retry under other encryption keys is a conflict. The client compares
   * plaintext, and throws if it cannot read the original.
   */
  async #resolveConflict(conflict: Receipt): Promise<Receipt> {
    const { signer, operation } = conflict;
    const { memo, encryptedDetails, legs }: OperationFields = operation;
    if (!memo && !encryptedDetails && !legs) return conflict;
    const original = await this.getReceipt(operation.id);
    const { height, index } = conflict.result.original!;
    if (original?.commit.header.height !== height || original.index !== index)
      throw new Error("no validator shows the operation that consumed the ID");
    const consumer = findOperation(original, signer, operation.id)!;
    const comparison = this.#encryptor.compareOperations(signer, consumer, operation);
    if (comparison === "unknown") throw new UnreadableOriginalError(); // Either receipt could be a wrong answer.
    return comparison === "equal" ? original : conflict;
  }

  async #fetchReceipt(attempt: Attempt, { signer, id }: { signer: string; id: string }): Promise<Receipt | undefined> {
    const response = await this.#network.callMethod<GetOperationStatusResponse>(attempt, "GetOperationStatus", {
      signer,
      id,
    });
    if (response.state === "STATE_PENDING") return undefined;
    if (response.state === "STATE_PRUNED") throw new PrunedError(JSON.stringify(response.message));
    const receipt = decode(decodeBase64(response.receipt), readReceipt);
    const hasConsumedId =
      findOperation(receipt, signer, id) && receipt.result.outcome !== "refused" && !receipt.result.original;
    requireProof(hasConsumedId, `validator sent a receipt that did not consume ${JSON.stringify(id)}`);
    await this.#network.verifyReceipts(attempt, [receipt]);
    return receipt;
  }
}

function throwWithIds(error: unknown, ids: readonly string[]): never {
  throw error instanceof PendingError ? new PendingError(ids, error.cause) : error;
}
