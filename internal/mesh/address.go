package mesh

// Address is the StatedAddress of this Host, or "" while its port is closed.
func (h *Host) Address(advertise string) string {
	self, _ := h.introduction(advertise)
	return self.address
}
