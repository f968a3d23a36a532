package org.signonce.systemtests;

/** A network of 0.2.0 upgrades directly, without running 0.3.0. As a class of its own, it runs in parallel. */
class RollingUpgradeFromVersion2Test extends RollingUpgradeTest {
    @Override
    Release getRelease() {
        return Release.VERSION_0_2;
    }
}
