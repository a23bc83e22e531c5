import { setTimeout as sleep } from "node:timers/promises";
import { buildCredential } from "./credential.js";
import { validateName } from "./codec.js";
import { Endpoint, UnknownServerError } from "./endpoint.js";
import type { Currency } from "./epoch.js";
import { PendingError, RefusalError, requireFormat, requireProof, UnknownEpochError } from "./errors.js";
import type { SigningKey } from "./keys.js";
import {
  decodeBase64,
  expandReceipts,
  type GetOperationStatusResponse,
  type ListEpochChangesResponse,
  type SubmitResponse,
} from "./messages.js";
import { signBatch, type Operation } from "./operation.js";
import type { Receipt } from "./receipt.js";
import type { Verifier } from "./verifier.js";

export interface ClientOptions {
  verifier: Verifier;
  /** The firm or issuer that key belongs to. */
  signer: string;
  key: SigningKey;
  /** HOST:PORT of validators, in order of preference: plaintext on loopback, mutual TLS elsewhere. */
  endpoints: readonly string[];
  /** The time after which a call throws a PendingError. Default 60,000. */
  timeoutMs?: number;
  /** The time after which a call moves on to the next validator. Default 5,000. */
  attemptTimeoutMs?: number;
}

/** A retry after this time signs the same operations again, with a later deadline. */
const BATCH_REUSE_MS = 20_000;
const BATCH_LIFETIME_MS = 60_000;
const MAX_BACKOFF_MS = 1000;

/** One try on one validator. */
interface Attempt {
  endpoint: Endpoint;
  /** On the clock of performance.now. */
  deadlineMs: number;
}

/** Submits operations and returns only receipts that it has verified. */
export class Client {
  readonly #options: Required<ClientOptions>;
  readonly #endpoints: Endpoint[];
  #endpointIndex = 0;
  #verifiedHeight = 0n;

  constructor({ timeoutMs = 60_000, attemptTimeoutMs = 5000, ...options }: ClientOptions) {
    requireFormat(options.endpoints.length > 0, "endpoints must name at least one validator");
    requireFormat(
      timeoutMs > 0 && attemptTimeoutMs > 0,
      `timeoutMs ${timeoutMs} and attemptTimeoutMs ${attemptTimeoutMs} must be positive`,
    );
    const credential = buildCredential(validateName("signer", options.signer), options.key);
    this.#options = { ...options, timeoutMs, attemptTimeoutMs };
    this.#endpoints = options.endpoints.map((address) => new Endpoint(address, credential));
  }

  async submitOperation(operation: Operation): Promise<Receipt> {
    return (await this.submitBatch([operation]))[0]!;
  }

  /**
   * Returns the receipts of operations, which execute in order and succeed or fail singly. The outcome
   * "refused" is not final: any block until the batch's deadline may hold another copy.
   */
  async submitBatch(operations: readonly Operation[]): Promise<Receipt[]> {
    operations = structuredClone(operations); // Retries read them again, after the caller may have reused its objects.
    const { verifier, signer, key } = this.#options;
    const signNow = () => ({
      signedAtMs: Date.now(),
      ...signBatch(verifier.chainId, signer, key, BigInt(Date.now() + BATCH_LIFETIME_MS), operations),
    });
    const firstBatch = signNow();
    let batch = firstBatch;
    return this.#callWithFailover(
      operations.map(({ id }) => id),
      async (attempt) => {
        if (Date.now() > batch.signedAtMs + BATCH_REUSE_MS) batch = signNow();
        const request = { batch: batch.encoded.toString("base64"), min_height: String(this.#verifiedHeight) };
        const response = await this.#callValidator<SubmitResponse>(attempt, "Submit", request);
        if (response.state !== "STATE_COMMITTED")
          throw new Error(`validator answered ${response.state}: ${response.message}`);
        const receipts = await this.#verifyReceipts(attempt, expandReceipts(response, signer, operations));
        const refused = receipts.find(({ result }) => result.outcome === "refused");
        if (refused && batch !== firstBatch)
          throw new Error(`one of several signed copies was refused: ${refused.result.reason}`);
        return receipts;
      },
    );
  }

  /**
   * Returns the receipt that consumed id, or undefined if the validator knows none. That proves
   * nothing: only the receipt of a cancel operation shows that an operation will never execute.
   */
  async getReceipt(id: string, signer = this.#options.signer): Promise<Receipt | undefined> {
    return this.#callWithFailover([id], async (attempt) => {
      const request = { signer, id, min_height: String(this.#verifiedHeight) };
      const response = await this.#callValidator<GetOperationStatusResponse>(attempt, "GetOperationStatus", request);
      if (response.state === "STATE_PENDING") return undefined;
      if (response.state !== "STATE_COMMITTED")
        throw new Error(`validator answered ${response.state}: ${response.message}`);
      const [receipt] = await this.#verifyReceipts(attempt, [decodeBase64(response.receipt)]);
      requireProof(
        receipt?.signer === signer && receipt.operation.id === id,
        `validator sent a receipt for another operation than ${JSON.stringify(id)}`,
      );
      requireProof(
        receipt.result.outcome !== "refused" && !receipt.result.original,
        `validator sent a receipt that did not consume ${JSON.stringify(id)}`,
      );
      return receipt;
    });
  }

  /**
   * Returns the currency with code from the verified epochs, and fetches later epochs if they lack it.
   * It throws a PendingError, without IDs, if no validator proves the currency within timeoutMs.
   */
  async getCurrency(code: string): Promise<Currency> {
    const findCurrency = () =>
      this.#options.verifier.getLatestEpoch().currencies.find((currency) => currency.code === code);
    return (
      findCurrency() ??
      this.#callWithFailover([], async (attempt) => {
        await this.#fetchEpochChanges(attempt);
        const currency = findCurrency();
        requireProof(currency, `no verified epoch has the currency ${JSON.stringify(code)}`);
        return currency;
      })
    );
  }

  closeConnections(): void {
    for (const endpoint of this.#endpoints) endpoint.closeConnections();
  }

  /**
   * Repeats call on one validator after another until timeoutMs. A refusal is thrown only if every
   * validator refused and nothing else happened, since any other attempt may have executed.
   */
  async #callWithFailover<T>(ids: readonly string[], call: (attempt: Attempt) => Promise<T>): Promise<T> {
    const deadlineMs = performance.now() + this.#options.timeoutMs;
    const endpointCount = this.#endpoints.length;
    for (
      let index = this.#endpointIndex, attemptCount = 1, refusalCount = 0;
      ;
      index = (index + 1) % endpointCount, attemptCount++
    ) {
      try {
        const result = await call({
          endpoint: this.#endpoints[index]!,
          deadlineMs: Math.min(deadlineMs, performance.now() + this.#options.attemptTimeoutMs),
        });
        this.#endpointIndex = index;
        return result;
      } catch (error) {
        if (error instanceof RefusalError && ++refusalCount === endpointCount && refusalCount === attemptCount)
          throw error;
        const backoffMs =
          attemptCount % endpointCount === 0 ? Math.min(25 * 2 ** (attemptCount / endpointCount), MAX_BACKOFF_MS) : 0;
        if (performance.now() + backoffMs >= deadlineMs) throw new PendingError(ids, error);
        await sleep(backoffMs * (1 - Math.random() / 4));
      }
    }
  }

  async #callValidator<Response>(attempt: Attempt, method: string, request: object): Promise<Response> {
    const { verifier } = this.#options;
    // The latest epoch may not have started yet, so the one before its start is accepted too.
    const isTrustedKey = (key: Buffer) => {
      const latest = verifier.getLatestEpoch();
      const current =
        this.#verifiedHeight >= latest.startHeight ? latest : verifier.getEpochAt(latest.startHeight - 1n);
      return [...latest.validators, ...current.validators].some(({ consensusKey }) => consensusKey.equals(key));
    };
    return this.#retryWithLaterEpochs(attempt, () =>
      attempt.endpoint.callMethod<Response>(method, request, { timeoutMs: getRemainingMs(attempt), isTrustedKey }),
    );
  }

  async #verifyReceipts(attempt: Attempt, encodedReceipts: readonly Buffer[]): Promise<Receipt[]> {
    const receipts = await this.#retryWithLaterEpochs(attempt, async () =>
      encodedReceipts.map((encoded) => this.#options.verifier.verifyReceipt(encoded)),
    );
    for (const { commit } of receipts) {
      if (commit.header.height > this.#verifiedHeight) this.#verifiedHeight = commit.header.height;
    }
    return receipts;
  }

  async #retryWithLaterEpochs<T>(attempt: Attempt, action: () => Promise<T>): Promise<T> {
    try {
      return await action();
    } catch (error) {
      if (!(error instanceof UnknownEpochError || error instanceof UnknownServerError)) throw error;
      // A refusal here concerns the epoch request, not the operations, which may have executed.
      await this.#fetchEpochChanges(attempt).catch((cause: unknown) =>
        Promise.reject(new Error(`${error.message}; fetch epoch changes: ${String(cause)}`, { cause })),
      );
      return action();
    }
  }

  /** Epoch changes prove themselves, so they may come from a server whose key is not yet trusted. */
  async #fetchEpochChanges(attempt: Attempt): Promise<void> {
    const { verifier } = this.#options;
    for (let previous: bigint | undefined; previous !== verifier.getLatestEpoch().number;) {
      previous = verifier.getLatestEpoch().number;
      const options = { timeoutMs: getRemainingMs(attempt), isTrustedKey: () => true };
      const response = await attempt.endpoint.callMethod<ListEpochChangesResponse>(
        "ListEpochChanges",
        { after_number: String(previous) },
        options,
      );
      for (const change of response.changes ?? []) verifier.addEpochChange(decodeBase64(change));
    }
  }
}

function getRemainingMs({ deadlineMs }: Attempt): number {
  return Math.max(deadlineMs - performance.now(), 1);
}
