import { setImmediate as waitForPendingInput } from "node:timers/promises";
import type { Endpoint } from "./endpoint.js";
import { NonRetryableError, PendingError, RefusalError } from "./errors.js";

const POLL_INTERVAL_MS = 20;
const MAX_BACKOFF_MS = 1000;
/** How many validators must give a NonRetryableError, since one may be misconfigured or faulty. */
const NON_RETRYABLE_LIMIT = 3;
/** How long a call that has one answer looks for a second. */
const WITNESS_TIMEOUT_MS = 1000;

/** One try on one validator. */
export interface Attempt {
  endpoint: Endpoint;
  signal: AbortSignal;
}

export interface EndpointSource {
  /** In order of preference. */
  listEndpoints(): readonly Endpoint[];
  /** Says that no listed endpoint works. */
  reportOutage(): void;
  /** Whether more endpoints may soon be listed. */
  readonly isSearching: boolean;
}

export interface FailoverPolicy {
  /** On the clock of performance.now. */
  deadlineMs: number;
  attemptTimeoutMs: number;
  /** The time without an answer after which another validator is asked too. It doubles with each such attempt. */
  hedgeDelayMs: number;
  /** Whether to return the answers of two validators, if two are reachable. */
  needsWitness?: boolean;
}

interface RunningAttempt {
  controller: AbortController;
  startedAtMs: number;
  hedgeAtMs: number;
  isOverdue: boolean;
}

/**
 * Runs one call on one validator after another. An attempt that is overdue, or whose validator is silent, continues
 * beside the next one, so a wrong suspicion costs only a duplicate request.
 */
export class FailoverCall<T> {
  readonly #running = new Map<Endpoint, RunningAttempt>();
  readonly #answers = new Map<Endpoint, T>();
  readonly #triedInRound = new Set<Endpoint>();
  readonly #nonRetryable = new Map<Endpoint, NonRetryableError>();
  #isEveryFailureARefusal = true;
  #lastError: unknown = new Error("no validator has answered in time");
  #firstAnswerAtMs = Infinity;
  #overdueCount = 0;
  #roundCount = 0;
  #nextRoundAtMs: number | undefined;
  #wakeLoop = () => {};

  constructor(
    private readonly source: EndpointSource,
    private readonly policy: FailoverPolicy,
    private readonly call: (attempt: Attempt) => Promise<T>,
  ) {}

  /**
   * Returns one or two answers, or throws a PendingError without IDs. It throws a RefusalError only if nothing but
   * refusals happened, since any other attempt may have executed.
   */
  async collectAnswers(): Promise<T[]> {
    try {
      while (!this.#advance(performance.now())) {
        await new Promise<void>((resolve) => {
          const timer = setTimeout(resolve, POLL_INTERVAL_MS);
          this.#wakeLoop = () => resolve(clearTimeout(timer));
        });
        await waitForPendingInput(); // After a pause of this process, replies are read before silence is judged.
      }
      return [...this.#answers.values()];
    } finally {
      const abandoned = [...this.#running];
      this.#running.clear();
      for (const [endpoint, { controller, isOverdue }] of abandoned) {
        if (isOverdue && this.#answers.size > 0) endpoint.recordFailure();
        controller.abort();
      }
    }
  }

  /** Starts the attempts that are due, and reports whether the call has its answers. */
  #advance(nowMs: number): boolean {
    const missingCount = (this.policy.needsWitness ? 2 : 1) - this.#answers.size;
    if (missingCount <= 0) return true;
    if (nowMs >= this.policy.deadlineMs) {
      if (this.#answers.size > 0) return true;
      throw new PendingError([], this.#lastError);
    }
    let timelyCount = this.#checkAttempts(nowMs);
    if (timelyCount >= missingCount) return false;
    if (nowMs > this.#firstAnswerAtMs + WITNESS_TIMEOUT_MS) return true;
    const endpoints = this.source.listEndpoints();
    const requiredCount = Math.min(NON_RETRYABLE_LIMIT, this.source.isSearching ? Infinity : endpoints.length);
    if (this.#answers.size === 0 && this.#nonRetryable.size >= requiredCount) {
      if (this.#running.size > 0) return false;
      const error = [...this.#nonRetryable.values()].at(-1);
      throw this.#isEveryFailureARefusal ? error : new PendingError([], error);
    }
    if (nowMs >= (this.#nextRoundAtMs ?? Infinity)) {
      this.#triedInRound.clear();
      this.#nextRoundAtMs = undefined;
    }
    for (const endpoint of endpoints) {
      const isUsed = [this.#triedInRound, this.#running, this.#answers].some((used) => used.has(endpoint));
      if (timelyCount < missingCount && !isUsed) {
        this.#startAttempt(endpoint, nowMs);
        timelyCount++;
      }
    }
    if (timelyCount > 0) return false;
    if (this.#answers.size > 0) return !this.source.isSearching;
    this.source.reportOutage();
    this.#nextRoundAtMs ??= nowMs + Math.min(50 * 2 ** this.#roundCount++, MAX_BACKOFF_MS) * (1 - Math.random() / 4);
    return false;
  }

  /** Applies the timeouts, and returns the number of attempts that are not overdue. */
  #checkAttempts(nowMs: number): number {
    let timelyCount = 0;
    for (const [endpoint, attempt] of this.#running) {
      const isSilent = endpoint.checkSilence();
      if (isSilent) endpoint.recordFailure(); // New calls then start elsewhere.
      if (!attempt.isOverdue && !isSilent && nowMs >= attempt.hedgeAtMs) this.#overdueCount++;
      attempt.isOverdue ||= isSilent || nowMs >= attempt.hedgeAtMs;
      if (!attempt.isOverdue) timelyCount++;
      const { attemptTimeoutMs } = this.policy;
      if (nowMs >= attempt.startedAtMs + attemptTimeoutMs)
        attempt.controller.abort(new Error(`no answer in ${attemptTimeoutMs} ms`));
    }
    return timelyCount;
  }

  #startAttempt(endpoint: Endpoint, nowMs: number): void {
    const controller = new AbortController();
    const hedgeAtMs = nowMs + this.policy.hedgeDelayMs * 2 ** this.#overdueCount;
    this.#running.set(endpoint, { controller, startedAtMs: nowMs, hedgeAtMs, isOverdue: false });
    this.#triedInRound.add(endpoint);
    this.call({ endpoint, signal: controller.signal })
      .then(
        (answer) => this.#running.delete(endpoint) && this.#recordAnswer(endpoint, answer),
        (error) => this.#running.delete(endpoint) && this.#recordError(endpoint, error),
      )
      .finally(() => this.#wakeLoop());
  }

  #recordAnswer(endpoint: Endpoint, answer: T): void {
    const isAlias = [...this.#answers.keys()].some((answered) => answered.hasSameServer(endpoint));
    if (isAlias) return endpoint.recordFailure(); // A validator is not its own witness.
    this.#answers.set(endpoint, answer);
    this.#firstAnswerAtMs = Math.min(this.#firstAnswerAtMs, performance.now());
    endpoint.recordSuccess();
    for (const contradicted of this.#nonRetryable.keys()) contradicted.recordFailure();
  }

  #recordError(endpoint: Endpoint, error: unknown): void {
    this.#lastError = error;
    this.#isEveryFailureARefusal &&= error instanceof RefusalError;
    if (error instanceof NonRetryableError) this.#nonRetryable.set(endpoint, error);
    else endpoint.recordFailure();
  }
}
