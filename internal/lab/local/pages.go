package local

import (
	"github.com/tallyboard/tallyboard/internal/host/config"
	"github.com/tallyboard/tallyboard/internal/member"
)

// ServePages gives each member an address for its web pages, and returns their URLs. Call it once,
// before the members start. A member keeps the address of an earlier run if that is still free.
func (c *Consortium) ServePages() (urls []string, err error) {
	for _, n := range c.Members {
		// As written, so that the paths in it stay relative.
		cfg := new(member.Config)
		if err := config.Read(n.Config(), cfg); err != nil {
			return nil, err
		}
		if cfg.Web.Listen == "" || !c.ports.claim(cfg.Web.Listen) {
			cfg.Web.Listen, err = c.ClaimAddress()
			if err != nil {
				return nil, err
			}
			if err := cfg.Write(n.Config()); err != nil {
				return nil, err
			}
		}
		urls = append(urls, cfg.Web.URL())
	}
	return urls, nil
}
