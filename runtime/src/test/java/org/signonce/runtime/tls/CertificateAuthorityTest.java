package org.signonce.runtime.tls;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.cert.CertificateParsingException;
import org.junit.jupiter.api.Test;

class CertificateAuthorityTest {
    @Test
    void omitsTheFinalDotOfAnAbsoluteHostName() throws CertificateParsingException {
        TlsIdentity identity = CertificateAuthority.generate("acme").issue("gateway", "node.pay.test.", "192.0.2.1");

        assertThat(identity.certificate().getSubjectAlternativeNames())
                .<Object>map(name -> name.get(1))
                .containsExactly("node.pay.test", "192.0.2.1");
    }
}
