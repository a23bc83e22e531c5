import { setImmediate as waitForPendingInput } from "node:timers/promises";
import { ConfirmationTracker, countCandidates } from "./confirmation.js";
import type { Connection } from "./connection.js";
import { OverloadError, UnavailableError, type Endpoint } from "./endpoint.js";
import { NonRetryableError, PrunedError, RefusalError } from "./errors.js";
import { PendingError } from "./pending_error.js";

const POLL_INTERVAL_MS = 20;
const MAX_BACKOFF_MS = 1000;
/** How many validators must give a NonRetryableError, since one may be misconfigured or faulty. */
export const NON_RETRYABLE_LIMIT = 3;
/** How long a call that has one answer asks further endpoints for a second, once its attempts are overdue. */
const CONFIRMATION_TIMEOUT_MS = 1000;
/** How long an endpoint that has not given such a second answer, or has refused a submission, is remembered. */
const FAILURE_MEMORY_MS = 30_000;

/** A deadline or an attempt's timeout has passed. */
export class NoAnswerError extends Error {}

/** One try on one validator. */
export interface Attempt {
  endpoint: Endpoint;
  signal: AbortSignal;
  /** The highest pingDelayMs of endpoint during the attempt. */
  maxPingDelayMs?: number;
  /** The connections that have answered its requests. Only a call with needsConfirmation has the set. */
  connections?: Set<Connection> | undefined;
}

/** Returns the validatorName that all connections of attempt have, or undefined. */
export function getValidatorName({ connections = new Set() }: Attempt): string | undefined {
  const names = new Set([...connections].map(({ validatorName }) => validatorName));
  return names.size === 1 ? [...names][0] : undefined;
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
  needsConfirmation?: boolean;
  /** Selects the answers that need no confirmation. */
  isProof?: (answer: unknown) => boolean;
  isSubmission?: boolean;
  /** The time for the upload of a request. It precedes hedgeDelayMs, and silence during it is no failure. */
  uploadTimeoutMs?: number;
}

interface RunningAttempt extends Attempt {
  controller: AbortController;
  startedAtMs: number;
  hedgeAtMs: number;
  timeoutMs: number;
  isOverdue: boolean;
  isSilent?: boolean;
}

/**
 * Runs one call on one validator after another. An attempt that is overdue, or whose validator is silent, continues
 * beside the next one, so a wrong suspicion costs only a duplicate request.
 */
export class FailoverCall<T> {
  readonly #running = new Map<Endpoint, RunningAttempt>();
  readonly #answers = new Map<Endpoint, T>();
  readonly #confirmations = new ConfirmationTracker();
  #hasProof = false;
  readonly #triedInRound = new Set<Endpoint>();
  readonly #failed = new Set<Endpoint>();
  readonly #nonRetryable = new Map<Endpoint, NonRetryableError>();
  #isEveryFailureARefusal = true;
  #lastError: unknown;
  readonly #overloaded = new Set<Endpoint>();
  /** When the call first had an answer and no timely attempt for a second. */
  #confirmationSearchAtMs = Infinity;
  #overdueCount = 0;
  /** The timeout of the next attempt. It doubles after each that expires, since the link may be slow. */
  #attemptTimeoutMs: number;
  #spareCount = 0;
  #nextSpareAtMs = 0;
  #roundCount = 0;
  #nextRoundAtMs: number | undefined;
  #wakeLoop = () => {};

  constructor(
    private readonly source: EndpointSource,
    private readonly policy: FailoverPolicy,
    private readonly call: (attempt: Attempt) => Promise<T>,
  ) {
    this.#attemptTimeoutMs = policy.attemptTimeoutMs;
  }

  /**
   * Returns at least one answer, or throws a PendingError without IDs. It throws a RefusalError only if nothing but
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
      if (this.#lacksConfirmation()) for (const endpoint of this.#running.keys()) this.#recordUnresponsive(endpoint);
      const pruned = [...this.#nonRetryable.values()].find((error) => error instanceof PrunedError);
      const isAbsent = [...this.#answers.values()].every((answer) => answer === undefined);
      // One validator's word that it knows no such record does not override another's that it has pruned it.
      if (pruned && isAbsent && this.#lacksConfirmation()) throw new PendingError([], pruned);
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
    const missingCount = this.#countMissingAnswers();
    if (missingCount <= 0) return true;
    if (nowMs >= this.policy.deadlineMs) throw new PendingError([], this.#explainTimeout());
    let timelyCount = this.#checkAttempts(nowMs);
    if (this.#answers.size > 0 && timelyCount < missingCount)
      this.#confirmationSearchAtMs = Math.min(this.#confirmationSearchAtMs, nowMs);
    const mayEnd = this.#answers.size > 0 && !this.#expectsConfirmation(nowMs);
    if (mayEnd && nowMs > this.#confirmationSearchAtMs + CONFIRMATION_TIMEOUT_MS) return true;
    if (timelyCount >= missingCount) return false;
    const endpoints = this.#listEndpoints(nowMs);
    const requiredCount = Math.min(NON_RETRYABLE_LIMIT, this.source.isSearching ? Infinity : endpoints.length);
    if (this.#answers.size === 0 && this.#nonRetryable.size >= requiredCount && !this.#expectsArchive(endpoints)) {
      if (this.#running.size > 0) return false;
      const error = [...this.#nonRetryable.values()].at(-1);
      throw this.#isEveryFailureARefusal ? error : new PendingError([], error);
    }
    if (nowMs >= (this.#nextRoundAtMs ?? Infinity)) {
      this.#triedInRound.clear();
      this.#nextRoundAtMs = undefined;
    }
    const spare = this.#findSpare(endpoints, nowMs);
    if (spare) this.#startAttempt(spare, nowMs);
    for (const endpoint of endpoints) {
      const isUsed = [this.#triedInRound, this.#running, this.#answers].some((used) => used.has(endpoint));
      if (timelyCount < missingCount && !isUsed) {
        this.#startAttempt(endpoint, nowMs);
        timelyCount++;
      }
    }
    if (timelyCount > 0 || spare) return false;
    if (this.#answers.size === 0) this.source.reportOutage();
    else if (this.#overloaded.size < 2) return mayEnd && !this.source.isSearching;
    this.#nextRoundAtMs ??= nowMs + Math.min(50 * 2 ** this.#roundCount++, MAX_BACKOFF_MS) * (1 - Math.random() / 4);
    return false;
  }

  #countMissingAnswers(): number {
    if (this.#hasProof) return 0;
    return this.policy.needsConfirmation ? 2 - this.#confirmations.countValidators() : 1 - this.#answers.size;
  }

  /** One validator's statement that a record is pruned does not stand for those that could still have answered. */
  #explainTimeout(): unknown {
    if (this.#lastError === undefined) return new NoAnswerError("no validator has answered in time");
    const mayAnswer = this.#overloaded.size > 0 || [...this.#running.keys()].some(({ isReachable }) => isReachable);
    if (!(mayAnswer && this.#lastError instanceof PrunedError)) return this.#lastError;
    return new NoAnswerError(`${this.#lastError.message}; another validator has not answered in time`);
  }

  /**
   * Returns a further connection to a configured endpoint: if every attempt is silent and another endpoint has had its
   * turn, or if the only endpoint is overdue. A validator that is cut off answers pings, and holds its requests.
   */
  #findSpare(endpoints: readonly Endpoint[], nowMs: number): Endpoint | undefined {
    const attempts = [...this.#running.values()];
    const isNeeded =
      endpoints.length === 1
        ? attempts.every(({ isOverdue }) => isOverdue)
        : attempts.every(({ isSilent }) => isSilent) && this.#triedInRound.size + this.#roundCount > 1;
    if (nowMs < this.#nextSpareAtMs || !isNeeded) return undefined;
    const isUsed = (spare: Endpoint) => [this.#running, this.#answers, this.#failed].some((used) => used.has(spare));
    const spare = this.#listUsefulEndpoints()
      .find(({ isConfigured }) => isConfigured)
      ?.findSpare(isUsed);
    if (spare) this.#nextSpareAtMs = nowMs + POLL_INTERVAL_MS * 2 ** this.#spareCount++;
    return spare;
  }

  /** Returns the endpoints of the running attempts whose answers can still count. */
  #listUsefulEndpoints(): Endpoint[] {
    return [...this.#running.keys()].filter((endpoint) => !this.#confirmations.hasExhaustedUrl(endpoint));
  }

  #listEndpoints(nowMs: number): readonly Endpoint[] {
    const endpoints = this.source.listEndpoints();
    if (!this.policy.isSubmission) return endpoints;
    const getRank = ({ submissionDemotedUntilMs }: Endpoint) => Number(submissionDemotedUntilMs > nowMs);
    return endpoints.toSorted((left, right) => getRank(left) - getRank(right));
  }

  /** Reports whether a record that others have pruned may still come from a configured endpoint. */
  #expectsArchive(endpoints: readonly Endpoint[]): boolean {
    const mayAnswer = (endpoint: Endpoint) => !this.#failed.has(endpoint) || this.#overloaded.has(endpoint);
    return (
      [...this.#nonRetryable.values()].some((error) => error instanceof PrunedError) &&
      endpoints.some((endpoint) => endpoint.isConfigured && !this.#running.has(endpoint) && mayAnswer(endpoint))
    );
  }

  #lacksConfirmation(): boolean {
    return this.#answers.size > 0 && this.#countMissingAnswers() > 0;
  }

  #recordUnresponsive(endpoint: Endpoint): void {
    if (performance.now() >= endpoint.unresponsiveUntilMs)
      endpoint.unresponsiveUntilMs = performance.now() + FAILURE_MEMORY_MS;
  }

  /**
   * Reports whether a reachable validator may still answer. A single one may be the faulty one, so it gets at most half
   * of the remaining time.
   */
  #expectsConfirmation(nowMs: number): boolean {
    const slow = this.#listUsefulEndpoints().filter(({ isReachable }) => isReachable);
    if (countCandidates([...slow, ...this.#overloaded]) >= 2) return true;
    return countCandidates(slow) === 1 && !(nowMs > (this.#confirmationSearchAtMs + this.policy.deadlineMs) / 2);
  }

  /** Applies the timeouts, and returns the number of attempts that are not overdue. */
  #checkAttempts(nowMs: number): number {
    let timelyCount = 0;
    for (const [endpoint, attempt] of this.#running) {
      attempt.maxPingDelayMs = Math.max(attempt.maxPingDelayMs ?? 0, endpoint.pingDelayMs);
      // A series of unreachable endpoints costs only one uploadTimeoutMs.
      const mayBeUploading =
        nowMs < attempt.startedAtMs + (this.policy.uploadTimeoutMs ?? 0) &&
        (endpoint.isReachable || this.#triedInRound.size === 1);
      const isSilent = endpoint.checkSilence() && !mayBeUploading;
      attempt.isSilent = isSilent;
      if (isSilent) endpoint.recordFailure(); // New calls then start elsewhere.
      if (!attempt.isOverdue && !isSilent && nowMs >= attempt.hedgeAtMs) this.#overdueCount++;
      attempt.isOverdue ||= isSilent || nowMs >= attempt.hedgeAtMs;
      if (!attempt.isOverdue) timelyCount++;
      if (nowMs < attempt.startedAtMs + attempt.timeoutMs) continue;
      attempt.controller.abort(new NoAnswerError(`no answer in ${attempt.timeoutMs} ms`));
      this.#attemptTimeoutMs = Math.max(this.#attemptTimeoutMs, 2 * attempt.timeoutMs);
      if (this.#lacksConfirmation()) this.#recordUnresponsive(endpoint);
    }
    return timelyCount;
  }

  #startAttempt(endpoint: Endpoint, nowMs: number): void {
    const controller = new AbortController();
    const hedgeAtMs = nowMs + (this.policy.uploadTimeoutMs ?? 0) + this.policy.hedgeDelayMs * 2 ** this.#overdueCount;
    const attempt = {
      endpoint,
      signal: controller.signal,
      controller,
      startedAtMs: nowMs,
      hedgeAtMs,
      timeoutMs: this.#attemptTimeoutMs,
      isOverdue: false,
      connections: this.policy.needsConfirmation ? new Set<Connection>() : undefined,
    };
    this.#running.set(endpoint, attempt);
    this.#triedInRound.add(endpoint);
    this.call(attempt)
      .then(
        (answer) => this.#running.delete(endpoint) && this.#recordAnswer(attempt, answer),
        (error) => this.#running.delete(endpoint) && this.#recordError(endpoint, error),
      )
      .finally(() => this.#wakeLoop());
  }

  #recordAnswer(answered: Attempt, answer: T): void {
    const { endpoint } = answered;
    for (const [other, attempt] of this.#running) if (attempt.isOverdue) other.adoptSpare(endpoint);
    this.#hasProof ||= this.policy.isProof?.(answer) ?? false;
    if (!this.#confirmations.recordAnswer(endpoint, getValidatorName(answered)) && !this.#hasProof) return;
    this.#answers.set(endpoint, answer);
    this.#overloaded.delete(endpoint);
    endpoint.recordSuccess();
    for (const contradicted of this.#nonRetryable.keys()) contradicted.recordFailure();
  }

  #recordError(endpoint: Endpoint, error: unknown): void {
    this.#lastError = error;
    this.#failed.add(endpoint);
    this.#isEveryFailureARefusal &&= error instanceof RefusalError;
    if (error instanceof OverloadError) this.#overloaded.add(endpoint);
    else this.#overloaded.delete(endpoint);
    if (error instanceof NonRetryableError) this.#nonRetryable.set(endpoint, error);
    else if (error instanceof UnavailableError && this.policy.isSubmission)
      endpoint.submissionDemotedUntilMs = performance.now() + FAILURE_MEMORY_MS;
    else endpoint.recordFailure();
  }
}
