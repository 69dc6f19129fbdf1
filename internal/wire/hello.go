package wire

import (
	"net/url"
	"strings"

	"mete/internal/dataset"
)

// Protocol names the messages of this package and their meaning. Peers whose protocols differ refuse each other.
const Protocol = "mete/11"

// maxGreeting bounds the text of a Hello.
const maxGreeting = 4 << 10

// Hello opens a link of the swarm in each direction.
//
// It is the one message whose outer form is the same in every protocol: the job's ID, and a text whose first word
// is the protocol. That lets both ends say why they refuse each other. In this protocol the Terms follow, encoded as a URL's query.
type Hello struct {
	Job   dataset.Hash
	Terms Terms
	// Foreign is the whole text of a Hello in another protocol, which has no Terms. It is empty in this protocol.
	Foreign string
}

// A Term names one thing that a peer says about its job. Package job defines them.
type Term string

// Terms let a peer explain why another peer's job is not its own. They are only the sender's word, so they decide nothing
// about the data. A missing term has the empty value, and a receiver ignores the terms that it does not know.
type Terms map[Term]string

// Protocol returns the one that the sender speaks.
func (m *Hello) Protocol() string {
	if m.Foreign == "" {
		return Protocol
	}
	name, _, _ := strings.Cut(m.Foreign, " ")
	return name
}

func (m *Hello) text() string {
	if m.Foreign != "" {
		return m.Foreign
	}
	query := url.Values{}
	for term, value := range m.Terms {
		query.Set(string(term), value)
	}
	return Protocol + " " + query.Encode()
}

func (m *Hello) code(c *coder) {
	var text string
	if !c.reading {
		text = m.text()
	}
	c.fixed(m.Job[:])
	if c.text(&text, maxGreeting); !c.reading {
		return
	}
	if name, terms, _ := strings.Cut(text, " "); name != Protocol {
		m.Foreign = text
	} else if query, _ := url.ParseQuery(terms); len(query) > 0 { // what does not parse fails the comparison below
		m.Terms = Terms{}
		for term := range query {
			m.Terms[Term(term)] = query.Get(term)
		}
	}
	if m.text() != text {
		c.fail()
	}
}
