import { randomBytes } from "node:crypto";
import { decode } from "./codec.js";
import { setDeadlineTimer } from "./deadlines.js";
import { confirmEndedEpochs } from "./ended_epochs.js";
import { NonRetryableError, QueueFullError, RefusalError, requireFormat, requireProof } from "./errors.js";
import { BatchExpiredError, type Endpoint } from "./endpoint.js";
import { NON_RETRYABLE_LIMIT, type Attempt } from "./failover.js";
import type { SigningKey } from "./keys.js";
import { expandReceipts, type SubmitResponse } from "./messages.js";
import type { Network } from "./network.js";
import { AbandonedCopies, BATCH_REUSE_MS, type CopyPosition, type SignedCopy } from "./abandoned_copies.js";
import { BATCH_NONCE_BYTES, MAX_BATCH_BYTES, MAX_BATCH_OPERATIONS, signBatch } from "./batch.js";
import { MAX_ENTRY_EXCESS_BYTES } from "./compact_batch.js";
import { encodeOperation, getContent, readOperation, type Operation } from "./operation.js";
import { PendingError, RefusedCopyError } from "./pending_error.js";
import { IDENTITY_PROTOCOL_VERSION } from "./protocol.js";
import type { Receipt } from "./receipt.js";
import { SendWindow, SLOW_LINK_DELAY_MS } from "./send_window.js";
import {
  computeMaxWaitMs,
  isVolumeRefusal,
  OPERATION_WEIGHT_BYTES,
  VOLUME_PAUSE_MS,
  VolumeLimit,
  type VolumeDemand,
} from "./volume_limit.js";

export const BATCH_LIFETIME_MS = 60_000;
/** The bytes of a batch without its operations and the name of its signer. */
const BATCH_OVERHEAD_BYTES = 142 + BATCH_NONCE_BYTES;
/** An eighth of a firm's default limit of concurrent requests, which its other clients share. */
const MAX_OUTSTANDING_BATCHES = 32;
/** It replaces MAX_OUTSTANDING_BATCHES for batches that wait for the volume, of which few are admitted at a time. */
const MAX_BATCHES_AT_VOLUME = 8;
const LATE_CALL_CHECK_INTERVAL_MS = 100;
const MAX_PENDING_OPERATIONS = 65_536;
/** Further refusals of one batch come from the same endpoints, since too few others answer. */
const MAX_SHARED_REFUSALS = 3;
const MIN_HEDGE_DELAY_MS = 300;
const INITIAL_LATENCY_MS = 1000;

/** The operations of one call, which stay together in one batch. */
interface Submission extends VolumeDemand {
  receivedAtMs: number;
  operations: readonly Operation[];
  byteCount: number;
  deadlineMs: number;
  /** The best receipt so far of each operation: a final one, or else that of a refused copy. */
  receipts: (Receipt | undefined)[];
  /** Its latest batch. Before it is sent, that is the batch of the call that it repeats. */
  position: CopyPosition | undefined;
  /** Whether its caller has had an answer. */
  isFinished: boolean;
  /** Whether it needs a batch of its own, since validators have refused one that it shared. */
  isIsolated?: boolean;
  /** Whether a copy of an earlier batch may execute. */
  mayHaveExecuted?: boolean;
  /** The failure of its latest attempt. */
  lastError: unknown;
  resolve: (receipts: Receipt[]) => void;
  reject: (error: unknown) => void;
}

/** A batch, and the index in it of each submission's first operation. */
interface SentCopy extends SignedCopy {
  offsets: ReadonlyMap<Submission, number>;
}

function isFinal(receipt: Receipt | undefined): receipt is Receipt {
  return receipt !== undefined && receipt.result.outcome !== "refused";
}

function isRefused(receipt: Receipt | undefined): boolean {
  return receipt?.result.outcome === "refused";
}

function isMalformed(error: unknown): boolean {
  return error instanceof RefusalError && error.code === "invalid_argument";
}

function listOperations(submissions: readonly Submission[]): Operation[] {
  return submissions.flatMap(({ operations }) => operations);
}

/** A change may replace the key, so its call has a batch of its own. */
function needsOwnBatch({ operations, isIsolated = false }: Submission): boolean {
  return isIsolated || operations.some(({ kind }) => kind === "govern");
}

/** Signs the operations that are waiting as one batch, with a bounded number of batches outstanding. */
export class Submitter {
  readonly #queue: Submission[] = [];
  /** Accepts and rejects pass the payments that wait for the volume, whose deadlines are later. */
  readonly #answerQueue: Submission[] = [];
  /** Cancels have batches of their own, which the ledger admits when the firm's other batches wait for its quota. */
  readonly #cancelQueue: Submission[] = [];
  /** Withdraws, and cancels with approvals, may wait for that quota too. */
  readonly #withdrawQueue: Submission[] = [];
  readonly #changeQueue: Submission[] = [];
  /** The queue of each outstanding batch. */
  readonly #outstandingQueues: Submission[][] = [];
  readonly #abandoned = new AbandonedCopies();
  readonly #window = new SendWindow();
  readonly #volume = new VolumeLimit();
  /** The weight of the calls without a result, for each queue that waits for the volume, in sending order. */
  readonly #pendingWeights = new Map([
    [this.#answerQueue, 0],
    [this.#queue, 0],
  ]);
  readonly #maxOperationBytes: number;
  #volumePauseEndMs = 0;
  #volumeTimer: NodeJS.Timeout | undefined;
  #pendingOperationCount = 0;
  #isFlushScheduled = false;
  #meanLatencyMs: number | undefined;

  constructor(
    private readonly network: Network,
    private readonly signer: string,
    private readonly key: SigningKey,
  ) {
    this.#maxOperationBytes = MAX_BATCH_BYTES - BATCH_OVERHEAD_BYTES - signer.length;
  }

  /**
   * Returns the final receipts of operations, whose details are encrypted already. Before protocol 5 it sends them
   * without their checked-through times. finalReceipts are those that an earlier copy has had, in order.
   */
  async submitOperations(
    operations: readonly Operation[],
    deadlineMs: number,
    finalReceipts: readonly Receipt[] = [],
  ): Promise<Receipt[]> {
    const encodings = operations.map(encodeOperation);
    const count = operations.length;
    const byteCount = encodings.reduce((sum, { length }) => sum + length + MAX_ENTRY_EXCESS_BYTES, 0);
    requireFormat(
      count >= 1 && count <= MAX_BATCH_OPERATIONS,
      `batch has ${count} operations; expected 1 to ${MAX_BATCH_OPERATIONS}`,
    );
    requireFormat(
      byteCount <= this.#maxOperationBytes,
      `the operations have ${byteCount} bytes; the limit is ${this.#maxOperationBytes}`,
    );
    if (this.#pendingOperationCount + count > MAX_PENDING_OPERATIONS) {
      throw new QueueFullError(
        `the limit of ${MAX_PENDING_OPERATIONS} operations without a result is reached; retry later`,
      );
    }
    const canonical = encodings.map((encoded) => decode(encoded, readOperation));
    const position = this.#abandoned.takePosition(canonical);
    const receivedAtMs = performance.now();
    const chainTimeMs = this.network.verifier.getChainTimeMs();
    const demand = {
      weight: byteCount + count * OPERATION_WEIGHT_BYTES,
      latestSendAtMs:
        receivedAtMs + computeMaxWaitMs(canonical, deadlineMs - receivedAtMs, chainTimeMs, this.#latencyMs),
    };
    const queue = this.#selectQueue(canonical);
    const needsVolume = !position && this.#pendingWeights.has(queue);
    if (needsVolume && !this.#volume.admitCall(receivedAtMs, this.#sumWeightThrough(queue), demand))
      throw this.#volume.error;
    this.#addPending(queue, count, demand.weight);
    let timer: NodeJS.Timeout | undefined;
    try {
      return await new Promise<Receipt[]>((resolve, reject) => {
        const remaining = [...finalReceipts];
        const receipts = operations.map(({ id }) =>
          remaining[0]?.operation.id === id ? remaining.shift() : undefined,
        );
        const state = { receipts, isFinished: false, lastError: new Error("no validator has answered in time") };
        const call = { operations: canonical, byteCount, receivedAtMs, deadlineMs, resolve, reject };
        const submission: Submission = { ...state, ...call, ...demand, position };
        // The calls that share a batch have different deadlines.
        timer = setDeadlineTimer(deadlineMs, () =>
          this.#rejectSubmission(submission, new PendingError([], submission.lastError)),
        );
        queue.push(submission);
        this.#scheduleFlush();
      });
    } finally {
      clearTimeout(timer);
      this.#addPending(queue, -count, -demand.weight);
    }
  }

  get #latencyMs(): number {
    return this.#meanLatencyMs ?? INITIAL_LATENCY_MS;
  }

  #addPending(queue: Submission[], operationCount: number, weight: number): void {
    this.#pendingOperationCount += operationCount;
    const pendingWeight = this.#pendingWeights.get(queue);
    if (pendingWeight !== undefined) this.#pendingWeights.set(queue, pendingWeight + weight);
  }

  /** Returns the pending weight of a queue that waits for the volume, with that of the calls that pass it. */
  #sumWeightThrough(queue: Submission[]): number {
    const answerWeight = this.#pendingWeights.get(this.#answerQueue)!;
    return queue === this.#answerQueue ? answerWeight : answerWeight + this.#pendingWeights.get(queue)!;
  }

  #scheduleFlush(): void {
    if (this.#isFlushScheduled) return;
    this.#isFlushScheduled = true;
    setImmediate(() => {
      this.#isFlushScheduled = false;
      const nowMs = performance.now();
      // Each queue has its own quota in the ledger, and so may always have one outstanding batch.
      const outstanding = this.#outstandingQueues;
      for (const queue of [...this.#pendingWeights.keys(), this.#cancelQueue, this.#withdrawQueue, this.#changeQueue]) {
        const isAtVolume = this.#pendingWeights.has(queue) && this.#volume.isActive(nowMs);
        if (isAtVolume && nowMs < this.#volumePauseEndMs) continue;
        const maxBatchCount = isAtVolume ? MAX_BATCHES_AT_VOLUME : MAX_OUTSTANDING_BATCHES;
        const hasCapacity = () => outstanding.length < maxBatchCount && this.#window.hasCapacity;
        while (queue.length > 0 && (hasCapacity() || !outstanding.includes(queue))) {
          void this.#sendBatch(queue);
        }
      }
    });
  }

  /** Queues the calls of a batch that validators have refused for the volume again, for new batches. */
  #waitForVolume(queue: Submission[], submissions: readonly Submission[]): void {
    for (const submission of submissions) {
      Object.assign(submission, { position: undefined, mayHaveExecuted: true });
      queue.push(submission);
    }
    queue.sort((left, right) => left.receivedAtMs - right.receivedAtMs);
    this.#volumePauseEndMs = performance.now() + VOLUME_PAUSE_MS;
    if (!this.#volumeTimer) this.#dropLateCalls();
  }

  /** Ends the queued calls that the volume cannot serve in time, and repeats that for as long as it is the limit. */
  #dropLateCalls(): void {
    const queues = [...this.#pendingWeights.keys()];
    const queued = queues.flat().filter(({ isFinished }) => !isFinished);
    for (const late of this.#volume.selectLateCalls(performance.now(), queued)) {
      this.#rejectSubmission(late, new PendingError([], this.#volume.error));
    }
    for (const queue of queues) {
      for (const submission of queue.splice(0)) if (!submission.isFinished) queue.push(submission);
    }
    this.#scheduleFlush();
    // The deadline timers of the calls keep the process alive.
    this.#volumeTimer = this.#volume.isActive(performance.now())
      ? setTimeout(() => this.#dropLateCalls(), LATE_CALL_CHECK_INTERVAL_MS).unref()
      : undefined;
  }

  /**
   * Takes a refusal for the volume, and reports whether the limit applies. One validator may be faulty, so that needs
   * the refusals of several, or a second one of the same. witnesses holds the earlier ones of the same batch.
   */
  async #confirmVolumeLimit(attempt: Attempt, refusal: Error, witnesses: Set<Endpoint>): Promise<boolean> {
    const isRepeated = witnesses.has(attempt.endpoint);
    if (witnesses.add(attempt.endpoint).size < NON_RETRYABLE_LIMIT && !isRepeated) return false;
    const header = await this.network.fetchLatestHeader(attempt).catch(() => undefined);
    if (header) this.#volume.recordRefusal(performance.now(), header.height, this.#latencyMs, refusal);
    return this.#volume.isActive(performance.now());
  }

  #takeSubmissions(queue: Submission[]): Submission[] {
    const copy = queue[0]!.position?.copy;
    if (copy) {
      const retries = queue.filter(({ position }) => position?.copy === copy);
      const others = queue.splice(0).filter(({ position }) => position?.copy !== copy);
      for (const other of others) queue.push(other);
      return retries;
    }
    let [operationCount, byteCount] = [0, 0];
    const maxBytes = Math.min(
      this.#maxOperationBytes,
      this.#window.maxBatchBytes,
      this.#volume.getMaxBatchBytes(performance.now()),
    );
    const excessIndex = queue.findIndex((next, index) => {
      if (index > 0 && (next.position || needsOwnBatch(next) || needsOwnBatch(queue[0]!))) return true;
      operationCount += next.operations.length;
      byteCount += next.byteCount;
      return operationCount > MAX_BATCH_OPERATIONS || (index > 0 && byteCount > maxBytes);
    });
    return queue.splice(0, excessIndex < 0 ? queue.length : excessIndex);
  }

  async #sendBatch(queue: Submission[]): Promise<void> {
    const submissions = this.#takeSubmissions(queue);
    const { verifier } = this.network;
    const { minBlockIntervalMs } = verifier.getLatestEpoch().parameters;
    const hedgeDelayMs = Math.max(2 * this.#latencyMs, MIN_HEDGE_DELAY_MS) + minBlockIntervalMs;
    const deadlineMs = Math.max(...submissions.map((submission) => submission.deadlineMs));
    const earlierCopy = submissions[0]!.position?.copy;
    const reused = earlierCopy && {
      ...earlierCopy,
      offsets: new Map(submissions.map((submission) => [submission, submission.position!.offset])),
    };
    let signed: SentCopy | undefined = reused;
    let refusalCount = 0;
    const volumeWitnesses = new Set<Endpoint>();
    let isAtVolume = false;
    this.#outstandingQueues.push(queue);
    const byteCount = submissions.reduce((sum, submission) => sum + submission.byteCount, 0);
    this.#window.outstandingBytes += byteCount;
    const { outstandingBytes } = this.#window;
    const uploadTimeoutMs = this.#window.computeUploadTimeoutMs();
    const startedAtMs = performance.now();
    let uploadedAtMs: number | undefined;
    const onUploaded = () => void (uploadedAtMs ??= performance.now());
    const policy = { deadlineMs, hedgeDelayMs, uploadTimeoutMs, isSubmission: true };
    try {
      await this.network.collectAnswers(policy, async (attempt) => {
        if (submissions.every(({ isFinished }) => isFinished)) return;
        const chainTimeMs = Date.now() + verifier.getClockLagMs();
        const isVersion2 = verifier.getActiveProtocolVersion() >= IDENTITY_PROTOCOL_VERSION;
        if (!signed || chainTimeMs > signed.signedAtMs + BATCH_REUSE_MS || isVersion2 !== signed.isVersion2) {
          signed = this.#signSubmissions(submissions, chainTimeMs, isVersion2);
        }
        const sent = signed;
        try {
          const receipts = await this.#fetchReceipts(attempt, sent, onUploaded);
          const { endpoint, maxPingDelayMs = 0 } = attempt;
          this.#window.recordAnswer(
            outstandingBytes,
            maxPingDelayMs,
            (uploadedAtMs ?? performance.now()) - startedAtMs,
          );
          // The link to the next endpoint may be faster.
          if (maxPingDelayMs > SLOW_LINK_DELAY_MS) endpoint.recordFailure();
          if (this.#pendingWeights.has(queue)) {
            const weight = submissions.reduce((sum, submission) => sum + submission.weight, 0);
            this.#volume.recordResult(startedAtMs, weight, this.#sumWeightThrough(this.#queue));
          }
          this.#deliverReceipts(sent, receipts);
        } catch (error) {
          for (const submission of sent.offsets.keys()) submission.lastError = error;
          if (isVolumeRefusal(error) && this.#pendingWeights.has(queue)) {
            isAtVolume ||= await this.#confirmVolumeLimit(attempt, error, volumeWitnesses);
            if (isAtVolume) return;
          }
          // A retry may have what the earlier call lacked, and the refusal may concern another call of that batch.
          if (sent === reused && (error instanceof NonRetryableError || error instanceof BatchExpiredError)) {
            if (signed === reused) signed = undefined;
            throw new Error("the batch of the earlier call was refused, so the next attempt has its own", {
              cause: error,
            });
          }
          if (submissions.length > 1 && isMalformed(error) && ++refusalCount > MAX_SHARED_REFUSALS) return;
          // The latest block's time may explain an expired batch.
          if (error instanceof BatchExpiredError) await this.network.fetchLatestHeader(attempt).catch(() => {});
          throw error;
        }
      });
      const unfinished = submissions.filter(({ isFinished }) => !isFinished);
      if (isAtVolume) this.#waitForVolume(queue, unfinished);
      else this.#isolateSubmissions(unfinished, true);
    } catch (error) {
      if (submissions.length > 1 && isMalformed(error instanceof PendingError ? error.cause : error)) {
        this.#isolateSubmissions(submissions, error instanceof PendingError);
      } else {
        for (const submission of submissions) this.#rejectSubmission(submission, error);
      }
    } finally {
      this.#window.outstandingBytes -= byteCount;
      this.#outstandingQueues.splice(this.#outstandingQueues.indexOf(queue), 1);
      this.#scheduleFlush();
    }
  }

  /** Queues each call of a refused batch for a batch of its own, since the cause may lie in one of them. */
  #isolateSubmissions(submissions: readonly Submission[], mayHaveExecuted: boolean): void {
    for (const submission of submissions.toReversed()) {
      Object.assign(submission, { isIsolated: true, position: undefined });
      submission.mayHaveExecuted ||= mayHaveExecuted;
      this.#selectQueue(submission.operations).unshift(submission);
    }
  }

  #selectQueue(operations: readonly Operation[]): Submission[] {
    if (operations.every(({ kind, approvals }) => kind === "cancel" && !approvals?.length)) return this.#cancelQueue;
    if (operations.every(({ kind }) => kind === "cancel" || kind === "withdraw")) return this.#withdrawQueue;
    const hasOnlyAnswers = operations.every(({ kind }) => kind === "accept" || kind === "reject");
    if (hasOnlyAnswers && this.#volume.isActive(performance.now())) return this.#answerQueue;
    return operations.every(({ kind }) => kind === "govern") ? this.#changeQueue : this.#queue;
  }

  /** A call that has timed out gets no later batch deadline. */
  #signSubmissions(all: readonly Submission[], signedAtMs: number, isVersion2: boolean): SentCopy {
    const submissions = all.filter(({ isFinished }) => !isFinished);
    const operations = listOperations(submissions);
    const { id, encoded } = signBatch(
      this.network.verifier.chainId,
      this.signer,
      this.key,
      BigInt(signedAtMs + BATCH_LIFETIME_MS),
      isVersion2 ? operations : operations.map((operation) => ({ ...operation, checkedThroughMs: undefined })),
      isVersion2 ? randomBytes(BATCH_NONCE_BYTES) : undefined,
    );
    const copy = { operations, id, base64: encoded.toString("base64"), isVersion2, signedAtMs };
    const offsets = new Map<Submission, number>();
    let offset = 0;
    for (const submission of submissions) {
      offsets.set(submission, offset);
      submission.position = { copy, offset };
      offset += submission.operations.length;
    }
    return { ...copy, offsets };
  }

  async #fetchReceipts(attempt: Attempt, copy: SignedCopy, onUploaded: () => void): Promise<Receipt[]> {
    const sentAtMs = performance.now();
    const request = { batch: copy.base64 };
    const response = await this.network.callMethod<SubmitResponse>(attempt, "Submit", request, onUploaded);
    if (response.state !== "STATE_COMMITTED")
      throw new Error(`validator answered ${JSON.stringify([response.state, response.message])}`);
    const receipts = expandReceipts(response, this.signer, copy.operations.map(getContent));
    for (const { operation, result } of copy.isVersion2 ? receipts : []) {
      const { outcome, refusedBatch } = result;
      requireProof(
        outcome !== "refused" || refusedBatch?.equals(copy.id.subarray(0, refusedBatch.length)),
        `the refusal of operation ${JSON.stringify(operation.id)} is that of another batch`,
      );
    }
    await this.network.verifyReceipts(attempt, receipts);
    const latencyMs = performance.now() - sentAtMs;
    this.#meanLatencyMs = (7 * (this.#meanLatencyMs ?? latencyMs) + latencyMs) / 8;
    await confirmEndedEpochs(this.network, receipts);
    return receipts;
  }

  /** Completes the submissions whose receipts are all final, and throws if one is not. Another copy may execute it. */
  #deliverReceipts({ offsets }: SentCopy, receipts: Receipt[]): void {
    for (const [submission, offset] of offsets) {
      const previous = submission.receipts;
      submission.receipts = submission.operations.map(
        (_, index) => (isFinal(previous[index]) ? previous[index] : receipts[offset + index])!,
      );
      if (!submission.receipts.every(isFinal)) continue;
      submission.isFinished = true;
      submission.resolve(submission.receipts);
    }
    const refused = [...offsets.keys()].flatMap((submission) => submission.receipts).find(isRefused);
    if (refused?.result.reason === "batch_expired")
      throw new Error("batch reached a block after its deadline; check the local clock");
    if (refused) throw new RefusedCopyError(refused);
  }

  #rejectSubmission(submission: Submission, error: unknown): void {
    const { operations, receipts, position, reject } = submission;
    if (position && !submission.isFinished && error instanceof PendingError && !receipts.some(Boolean)) {
      this.#abandoned.addPosition(position, Number(this.network.verifier.getChainTimeMs()));
    }
    submission.isFinished = true;
    if (submission.mayHaveExecuted && !(error instanceof PendingError)) error = new PendingError([], error);
    if (!(error instanceof PendingError)) return reject(error);
    const ids = operations.filter((_, index) => !isFinal(receipts[index])).map(({ id }) => id);
    const refused = receipts.find(isRefused);
    reject(new PendingError(ids, refused ? new RefusedCopyError(refused) : error.cause, receipts.filter(isFinal)));
  }
}
