package mesh

import "context"

// This file has what a Service needs before the first job, for a long call, and for one that carries many bytes.

// Detach lifts the call's time limit and frees its admission slot. The Service must then bound such calls itself.
func (r Remote) Detach() { r.detach() }

// Withdraw undoes Stay.
func (h *Host) Withdraw() { _ = h.stay(nil) } // it can only close the port

// AwaitUpload returns once n more bytes may be sent under the operator's limit, or ctx has ended.
func (h *Host) AwaitUpload(ctx context.Context, n int) error {
	return h.network.Upload.Wait(ctx, n, false)
}

// AwaitDownload is AwaitUpload for bytes that are received in a call which this node has made.
func (h *Host) AwaitDownload(ctx context.Context, n int) error {
	return h.network.Download.Wait(ctx, n, true)
}
