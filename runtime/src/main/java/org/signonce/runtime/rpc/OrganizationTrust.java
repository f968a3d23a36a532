package org.signonce.runtime.rpc;

import java.util.HashSet;
import java.util.Set;

/**
 * Which certificates authenticate the nodes of an organization.
 *
 * @param serial 0 for the network directory and registrations, otherwise that of the operator's announcement
 * @param caCertificates one or more PEM certificates
 * @param revokedNames the common names of certificates that are refused although one of the CAs issued them
 */
public record OrganizationTrust(String organization, long serial, String caCertificates, Set<String> revokedNames) {
    public OrganizationTrust {
        revokedNames = Set.copyOf(revokedNames);
    }

    public OrganizationTrust(String organization, String caCertificates) {
        this(organization, 0, caCertificates, Set.of());
    }

    /** Returns the one with the higher serial or, if the serials are equal, this one with the revocations of both. */
    public OrganizationTrust mergeTrust(OrganizationTrust other) {
        if (other.serial != serial) {
            return other.serial > serial ? other : this;
        }
        Set<String> names = new HashSet<>(revokedNames);
        names.addAll(other.revokedNames);
        return new OrganizationTrust(organization, serial, caCertificates, names);
    }
}
