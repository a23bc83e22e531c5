package paymentfile

// callsPerBatch makes the cost of passing calls to another goroutine negligible.
const callsPerBatch = 256

// maxQueuedBatches lets the reader go on while the handler waits for a round of lookups.
const maxQueuedBatches = 16

// pipelinedHandler passes its calls on in order, on another goroutine, so that parsing and handling use two cores.
type pipelinedHandler struct {
	target  Handler
	calls   []func() error
	batches chan []func() error
	// done is closed after the last call to target, and err is then that of the call that failed, or nil.
	done chan struct{}
	err  error
}

func runCalls(calls []func() error) error {
	for _, call := range calls {
		if err := call(); err != nil {
			return err
		}
	}
	return nil
}

// startGoroutine precedes the first batch. A short file needs none.
func (p *pipelinedHandler) startGoroutine() {
	p.batches = make(chan []func() error, maxQueuedBatches)
	p.done = make(chan struct{})
	go func() {
		defer close(p.done)
		for batch := range p.batches {
			if p.err = runCalls(batch); p.err != nil {
				return
			}
		}
	}()
}

func (p *pipelinedHandler) queueCall(call func() error) error {
	if p.calls = append(p.calls, call); len(p.calls) < callsPerBatch {
		return nil
	}
	return p.sendCalls()
}

func (p *pipelinedHandler) sendCalls() error {
	if p.done == nil {
		p.startGoroutine()
	}
	calls := p.calls
	p.calls = make([]func() error, 0, callsPerBatch)
	select {
	case p.batches <- calls:
		return nil
	case <-p.done:
		return p.err
	}
}

// finish waits for the remaining calls, and returns the error of any call.
func (p *pipelinedHandler) finish() error {
	if p.done == nil {
		return runCalls(p.calls)
	}
	_ = p.sendCalls() // Its error is returned below.
	close(p.batches)
	<-p.done
	return p.err
}

func (p *pipelinedHandler) HandlePayment(payment *Payment) error {
	err := payment.validateOperation()
	return p.queueCall(func() error { return reportPayment(p.target, payment, err) })
}

func (p *pipelinedHandler) HandleProblem(problem Problem) {
	_ = p.queueCall(func() error { // An error recurs in finish.
		p.target.HandleProblem(problem)
		return nil
	})
}

func (p *pipelinedHandler) HandleNotice(notice string) {
	_ = p.queueCall(func() error { // An error recurs in finish.
		p.target.HandleNotice(notice)
		return nil
	})
}

// countingHandler counts the calls that it passes on, for Progress.
type countingHandler struct {
	Handler
	paymentCount, problemCount int
}

func (h *countingHandler) HandlePayment(payment *Payment) error {
	if !payment.IsInterim {
		h.paymentCount++
	}
	return h.Handler.HandlePayment(payment)
}

func (h *countingHandler) HandleProblem(problem Problem) {
	h.problemCount++
	h.Handler.HandleProblem(problem)
}
