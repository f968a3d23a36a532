<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.signonce</groupId>
    <artifactId>signonce-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>signonce-simulator</artifactId>
  <description>Deterministic simulation of the production state machines.</description>
  <dependencies>
    <dependency>
      <groupId>org.signonce</groupId>
      <artifactId>signonce-guarantor</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.signonce</groupId>
      <artifactId>signonce-ledger</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.signonce</groupId>
      <artifactId>signonce-watchtower</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.signonce</groupId>
      <artifactId>signonce-gateway</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.signonce</groupId>
      <artifactId>signonce-runtime-simulated</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.assertj</groupId>
      <artifactId>assertj-core</artifactId>
      <version>3.27.7</version>
    </dependency>
  </dependencies>
  <profiles>
    <!-- Coverage-guided fuzzing; see simulator/run. -->
    <profile>
      <id>fuzz</id>
      <dependencies>
        <dependency>
          <groupId>com.code-intelligence</groupId>
          <artifactId>jazzer</artifactId>
          <version>0.30.0</version>
          <scope>test</scope>
        </dependency>
      </dependencies>
    </profile>
  </profiles>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- Without the Vector API module: when its code is ready depends on real time, and it adds hints to vote requests. -->
          <argLine>--enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -Xmx4g</argLine>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
