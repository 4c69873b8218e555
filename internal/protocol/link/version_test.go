package link

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"strings"
	"testing"
)

func TestEndsWithNoVersionInCommonAreToldWhichMustUpgrade(t *testing.T) {
	for theirs, want := range map[string]string{"links 1 to 900": "", "links 900 to 901": "upgrade Tallyboard", "": "ask its operators"} {
		err := checkVersions("m", &x509.Certificate{Subject: pkix.Name{SerialNumber: theirs}})
		if (err == nil) != (want == "") || (err != nil && !strings.Contains(err.Error(), want)) {
			t.Errorf("%q: got %v", theirs, err)
		}
	}
}
