package org.signonce.runtime.simulated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.protocol.ExpectedFailure.expectFailure;

import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Environment;
import org.signonce.runtime.disk.DiskStorage;
import org.signonce.runtime.storage.Disk;
import org.signonce.runtime.storage.DiskFile;
import org.signonce.runtime.storage.RecordLog;

class LogDescriptorTest {
    private int openFileCount;

    @Test
    void longLogKeepsFewFilesOpen() {
        Simulation simulation = new Simulation(1, new NetworkId(Hash.ZERO));
        Environment environment = simulation.addClientMachine("gateway").boot();
        Disk disk = countOpenFiles(Disk.class, environment.getStorage().getDisk());
        RecordLog log =
                new DiskStorage(environment, disk, environment.getStorage()::createIoQueue, 1_000).createLog("outbox");

        for (int count = 0; count < 3_000; count++) {
            simulation.awaitCompletion(onDurable -> log.append(new byte[1_000], onDurable));
        }

        expectFailure(
                "each segment of a log holds a file descriptor",
                () -> assertThat(openFileCount).isLessThan(2_048));
    }

    private <T> T countOpenFiles(Class<T> type, Object delegate) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    Object result = method.invoke(delegate, arguments);
                    if (result instanceof DiskFile) {
                        openFileCount++;
                        return countOpenFiles(DiskFile.class, result);
                    }
                    openFileCount -= method.getName().equals("close") ? 1 : 0;
                    return result;
                }));
    }
}
