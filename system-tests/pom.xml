<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.signonce</groupId>
    <artifactId>signonce-parent</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>signonce-system-tests</artifactId>
  <description>Tests on clusters of real processes, and architecture tests.</description>
  <properties>
    <!-- A test may start a cluster of 30 processes, but mostly waits for its batches and timeouts. -->
    <test.forkCount>0.35C</test.forkCount>
  </properties>
  <dependencies>
    <dependency>
      <groupId>org.junit.platform</groupId>
      <artifactId>junit-platform-launcher</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.signonce</groupId>
      <artifactId>signonce-bench</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <version>1.5.1</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.networknt</groupId>
      <artifactId>json-schema-validator</artifactId>
      <version>1.5.9</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.signonce</groupId>
      <artifactId>signonce-protocol</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.standardwebhooks</groupId>
      <artifactId>standardwebhooks</artifactId>
      <version>1.3.0</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- A test's cluster then gets the JVM options of a small machine, and starts with a third of the CPU time.
               Clusters that the launcher starts keep the optimizing compiler and the vector code. -->
          <argLine>${test.jvmOptions} --add-modules=jdk.incubator.vector -XX:ActiveProcessorCount=4</argLine>
        </configuration>
      </plugin>
    </plugins>
  </build>
  <profiles>
    <!-- Starts the classes in the order that scripts/test writes to .surefire-order. Their methods keep the usual order. -->
    <profile>
      <id>longest-first</id>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-surefire-plugin</artifactId>
            <configuration>
              <runOrder>balanced</runOrder>
              <runOrderStatisticsFileChecksum>order</runOrderStatisticsFileChecksum>
              <systemPropertyVariables>
                <junit.jupiter.testmethod.order.default>org.apache.maven.surefire.junitplatform.ReverseOrdering$ReverseMethodOrder</junit.jupiter.testmethod.order.default>
              </systemPropertyVariables>
            </configuration>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
